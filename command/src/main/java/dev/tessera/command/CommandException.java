package dev.tessera.command;

/** An expected failure, which the user sees as a message without a stack trace. */
public final class CommandException extends RuntimeException {
  public CommandException(String message) {
    super(message);
  }
}
