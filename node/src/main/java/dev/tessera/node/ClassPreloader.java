package dev.tessera.node;

import dev.tessera.rpc.Codec;
import dev.tessera.rpc.Empty;
import java.lang.invoke.MethodHandles;
import java.util.List;

/** Runs slow static initializers, such as the derivation of codecs, beside a node's start-up. */
final class ClassPreloader {
  private ClassPreloader() {}

  static void startInitializers(List<Class<?>> classes) {
    // The initializers of Netty's buffer classes form cycles, which two threads would deadlock on.
    Codec<Empty> codec = Codec.of(Empty.class);
    codec.decode(codec.encode(Empty.INSTANCE));
    classes.forEach(
        type -> Thread.ofPlatform().name("preload").daemon().start(() -> initializeClass(type)));
  }

  private static void initializeClass(Class<?> type) {
    try {
      MethodHandles.lookup().ensureInitialized(type);
    } catch (IllegalAccessException exception) {
      throw new LinkageError("Cannot initialize type=" + type.getName(), exception);
    }
  }
}
