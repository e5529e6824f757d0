package dev.tessera.command.logging;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.Encoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Configures Logback to write to standard error. Logback loads this class as a service. */
public final class Logging extends ContextAwareBase implements Configurator {
  /** The layout of a node's log: one line of text, or one JSON object, for each event. */
  public enum Format {
    TEXT,
    JSON
  }

  /** The least severe events that a node logs. */
  public enum Threshold {
    DEBUG,
    INFO,
    WARN,
    ERROR
  }

  /** Further events are dropped, so that a slow disk or pipe never blocks an event loop. */
  private static final int MAX_QUEUED_EVENTS = 16_384;

  /** Control characters are replaced, so that an object key cannot forge a line. */
  private static final String TEXT_PATTERN =
      "%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level [%thread] %logger{0}: %replace(%msg %kvp){'\\p{Cc}','?'}%n";

  @Override
  public ExecutionStatus configure(LoggerContext context) {
    ch.qos.logback.classic.Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.setLevel(Level.WARN);
    root.addAppender(createAppender(context, Format.TEXT));
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** Switches to a node's asynchronous log. Libraries log warnings only, except at DEBUG. */
  public static void configureNode(Format format, Threshold threshold) {
    LoggerContext context = getLoggerContext();
    AsyncAppender appender = new AsyncAppender();
    appender.setContext(context);
    appender.setQueueSize(MAX_QUEUED_EVENTS);
    appender.setNeverBlock(true);
    appender.addAppender(createAppender(context, format));
    appender.start();
    ch.qos.logback.classic.Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
    root.setLevel(
        switch (threshold) {
          case DEBUG -> Level.INFO;
          case INFO, WARN -> Level.WARN;
          case ERROR -> Level.ERROR;
        });
    if (threshold != Threshold.DEBUG) {
      // JRaft warns about every late vote, and every heartbeat to a node that is down.
      context.getLogger("com.alipay.sofa.jraft").setLevel(Level.ERROR);
    }
    context.getLogger("dev.tessera").setLevel(Level.toLevel(threshold.name()));
  }

  /** Writes the queued events, for at most one second, and ends logging. */
  public static void flushAndStop() {
    getLoggerContext().stop();
  }

  private static LoggerContext getLoggerContext() {
    return (LoggerContext) LoggerFactory.getILoggerFactory();
  }

  private static Appender<ILoggingEvent> createAppender(LoggerContext context, Format format) {
    Encoder<ILoggingEvent> encoder =
        format == Format.JSON ? createJsonEncoder() : createTextEncoder();
    encoder.setContext(context);
    encoder.start();
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(context);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();
    return appender;
  }

  private static Encoder<ILoggingEvent> createTextEncoder() {
    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setPattern(TEXT_PATTERN);
    encoder.setCharset(UTF_8);
    return encoder;
  }

  private static Encoder<ILoggingEvent> createJsonEncoder() {
    JsonEncoder encoder = new JsonEncoder();
    encoder.setWithFormattedMessage(true);
    encoder.setWithMessage(false);
    encoder.setWithArguments(false);
    encoder.setWithContext(false);
    encoder.setWithSequenceNumber(false);
    encoder.setWithNanoseconds(false);
    return encoder;
  }
}
