package dev.tessera.gateway.operation.attribute;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.protocol.object.Attribute;
import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.server.S3Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The headers that are stored with an object: content headers and user metadata. */
public final class StoredHeaders {
  public static final List<AsciiString> CONTENT_HEADERS =
      List.of(
          HttpHeaderNames.CONTENT_TYPE,
          HttpHeaderNames.CONTENT_ENCODING,
          HttpHeaderNames.CONTENT_DISPOSITION,
          HttpHeaderNames.CONTENT_LANGUAGE,
          HttpHeaderNames.CACHE_CONTROL,
          HttpHeaderNames.EXPIRES);
  private static final Pattern ENCODED_WORD =
      Pattern.compile("=\\?UTF-8\\?B\\?([A-Za-z0-9+/]++)={0,2}\\?=");
  private static final String AWS_CHUNKED = "aws-chunked";
  private static final int MAX_USER_METADATA_BYTES = 2048;
  private static final int MAX_CONTENT_HEADER_BYTES = 8192;
  private static final AsciiString DEFAULT_CONTENT_TYPE = AsciiString.cached("binary/octet-stream");

  /** A CDN can cache a public object, and serves one that was removed only briefly. */
  private static final AsciiString PUBLIC_CACHE_CONTROL = AsciiString.cached("public, max-age=10");

  private StoredHeaders() {}

  public static List<Attribute> extractHeaders(S3Request request) {
    List<Attribute> stored = new ArrayList<>(2);
    int contentHeaderBytes = 0;
    for (AsciiString name : CONTENT_HEADERS) {
      if (request.headers().contains(name)) {
        List<String> values = request.headers().getAll(name);
        String value = values.size() == 1 ? values.getFirst() : String.join(",", values);
        value = name.equals(HttpHeaderNames.CONTENT_ENCODING) ? removeAwsChunked(value) : value;
        contentHeaderBytes += value.length();
        if (!value.isEmpty()) {
          stored.add(new Attribute(name.toString(), value));
        }
      }
    }
    Map<String, String> metadata = AmzHeaders.collectHeaders(request, AmzHeaders.METADATA_PREFIX);
    int metadataBytes = 0;
    for (Map.Entry<String, String> entry : metadata.entrySet()) {
      metadataBytes +=
          entry.getKey().length()
              - AmzHeaders.METADATA_PREFIX.length()
              + countDecodedBytes(entry.getValue());
      stored.add(new Attribute(entry.getKey(), encodeNonAscii(entry.getValue())));
    }
    if (metadataBytes > MAX_USER_METADATA_BYTES || contentHeaderBytes > MAX_CONTENT_HEADER_BYTES) {
      throw S3Error.METADATA_TOO_LARGE.withMessage(
          "User metadata has at most "
              + MAX_USER_METADATA_BYTES
              + " bytes, and content headers at most "
              + MAX_CONTENT_HEADER_BYTES
              + ".");
    }
    return stored;
  }

  /** Sets the stored headers, then the {@code response-*} overrides of {@code request}. */
  public static void applyHeaders(
      List<Attribute> stored,
      S3Request request,
      boolean isSigned,
      boolean isFromBrowser,
      S3Response response) {
    boolean notModified = response.getStatus() == 304;
    if (!notModified) {
      response.setHeader(HttpHeaderNames.CONTENT_TYPE, DEFAULT_CONTENT_TYPE);
    }
    // Without either header, a browser keeps the response for a tenth of the object's age.
    if (isFromBrowser
        && stored.stream().noneMatch(header -> header.name().equals("expires"))
        && request.getParameter("response-expires") == null) {
      response.setHeader(
          HttpHeaderNames.CACHE_CONTROL,
          isSigned ? HttpHeaderValues.NO_CACHE : PUBLIC_CACHE_CONTROL);
    }
    for (Attribute header : stored) {
      if (!notModified || !header.name().startsWith("content-")) {
        response.setHeader(header.name(), header.value());
      }
    }
    if (!request.query().isEmpty()) {
      for (AsciiString name : CONTENT_HEADERS) {
        String override = request.getParameter("response-" + name);
        if (override != null) {
          if (!ISO_8859_1.newEncoder().canEncode(override)) {
            throw S3Error.INVALID_ARGUMENT.withMessage(
                "response-%s cannot be represented using ISO-8859-1. Percent-encode a file name, as in filename*=UTF-8''%%E5%%86%%99.jpg."
                    .formatted(name));
          }
          response.setHeader(name, AmzHeaders.toHeaderValue("response-" + name, override));
        }
      }
    }
  }

  /** Other clients would take a default for the object's own header, and store it with a copy. */
  public static boolean isFromBrowser(S3Request request) {
    AsciiString agent = request.headers().getView(HttpHeaderNames.USER_AGENT);
    return !request.headers().contains(HttpHeaderNames.AUTHORIZATION)
        || (agent != null && agent.startsWith("Mozilla/"));
  }

  /** A client that copies an object sends back the result of {@link #encodeNonAscii}. */
  private static int countDecodedBytes(String value) {
    Matcher word = ENCODED_WORD.matcher(value);
    return word.matches() ? word.group(1).length() * 3 / 4 : value.length();
  }

  private static String removeAwsChunked(String encodings) {
    if (encodings.equals(AWS_CHUNKED)) {
      return "";
    }
    return Stream.of(encodings.split(",", -1))
        .filter(encoding -> !encoding.trim().equalsIgnoreCase(AWS_CHUNKED))
        .collect(Collectors.joining(","))
        .trim();
  }

  /** Returns an RFC 2047 encoded word for a value with non-ASCII bytes, as Amazon S3 does. */
  private static String encodeNonAscii(String value) {
    ByteBuf bytes = Unpooled.wrappedBuffer(value.getBytes(ISO_8859_1));
    if (ByteBufUtil.isText(bytes, StandardCharsets.US_ASCII)) {
      return value;
    }
    byte[] utf8 = ByteBufUtil.isText(bytes, UTF_8) ? bytes.array() : value.getBytes(UTF_8);
    return "=?UTF-8?B?" + Base64.getEncoder().encodeToString(utf8) + "?=";
  }
}
