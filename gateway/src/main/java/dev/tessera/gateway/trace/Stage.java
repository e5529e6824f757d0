package dev.tessera.gateway.trace;

import java.util.Locale;

/** What a request does or waits for. */
public enum Stage {
  /** The gateway's own work, such as authentication and encoding the response. */
  PROCESSING,
  /** Waits for the client's body. */
  CLIENT_BODY,
  /** Waits in the gateway for the turn of its user. */
  ADMISSION,
  /** Waits for the validation of cached metadata, or for metadata from a storage node. */
  METADATA_READ,
  BLOB_READ,
  BLOB_WRITE,
  /** Waits until a metadata group has committed the write. */
  COMMIT;

  /** Returns an array index, which is never stored or sent. */
  @SuppressWarnings("EnumOrdinal")
  int getIndex() {
    return ordinal();
  }

  /** Returns the name in metrics and logs, such as {@code blob_read}. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
