package dev.tessera.command;

import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;

/** Turns failures into messages for the user. */
public final class Failures {
  private Failures() {}

  /** Returns whether the environment or the input caused {@code failure}, and not a defect. */
  public static boolean isExpected(Throwable failure) {
    Throwable cause = Futures.unwrap(failure);
    return cause instanceof CommandException
        || cause instanceof RpcException
        || cause instanceof IOException
        || cause instanceof UncheckedIOException;
  }

  public static String describe(Throwable failure) {
    return switch (Futures.unwrap(failure)) {
      case NoSuchFileException exception -> exception.getFile() + " does not exist";
      case AccessDeniedException exception -> "Permission denied for " + exception.getFile();
      case FileAlreadyExistsException exception -> exception.getFile() + " already exists";
      case Throwable other -> String.valueOf(other.getMessage());
    };
  }
}
