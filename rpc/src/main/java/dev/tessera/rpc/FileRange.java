package dev.tessera.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.DefaultFileRegion;
import java.io.IOException;
import java.nio.channels.FileChannel;

/** Bytes of an open file. The last release closes the file. */
public final class FileRange extends DefaultFileRegion {
  private final FileChannel file;

  public FileRange(FileChannel file, long offset, int length) {
    super(file, offset, length);
    this.file = file;
  }

  public int getLength() {
    return (int) count();
  }

  /** Appends the bytes to {@code output}, or throws {@link RpcException}. */
  void copyTo(ByteBuf output) {
    try {
      for (int copied = 0; copied < getLength(); ) {
        int byteCount = output.writeBytes(file, position() + copied, getLength() - copied);
        if (byteCount < 0) {
          throw new IOException("The file ends at offset=" + (position() + copied));
        }
        copied += byteCount;
      }
    } catch (IOException failure) {
      throw new RpcException(RpcException.Code.UNAVAILABLE, "Cannot read a file: " + failure);
    }
  }
}
