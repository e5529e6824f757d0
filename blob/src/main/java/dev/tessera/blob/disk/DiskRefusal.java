package dev.tessera.blob.disk;

import dev.tessera.protocol.blob.DiskReport;

/** The reason for which a node does not use a directory. */
public final class DiskRefusal extends Exception {
  private static final long serialVersionUID = 1;

  private final DiskReport.State state;

  public DiskRefusal(DiskReport.State state, String message) {
    super(message);
    this.state = state;
  }

  public DiskReport.State getState() {
    return state;
  }
}
