package dev.tessera.protocol.object;

/** A stored HTTP header with a lowercase name, or an object tag. */
public record Attribute(String name, String value) {}
