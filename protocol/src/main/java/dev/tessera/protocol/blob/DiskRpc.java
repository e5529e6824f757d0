package dev.tessera.protocol.blob;

import dev.tessera.rpc.RpcMethod;
import java.util.List;

/** The procedures that manage the disks of a storage node. They need wire version 4. */
public final class DiskRpc {
  /** Returns the node's disks after the change, or fails with {@code INVALID} and the reason. */
  public static final RpcMethod<ChangeDisk, DiskList> CHANGE_DISK =
      RpcMethod.of(290, "changeDisk", ChangeDisk.class, DiskList.class);

  private DiskRpc() {}

  /** The order is part of the wire format. */
  public enum DiskAction {
    ADD,
    DRAIN,
    REMOVE,
    REPLACE
  }

  /** Applies {@code action} to the absolute {@code directory} of the node with {@code nodeId}. */
  public record ChangeDisk(int nodeId, DiskAction action, String directory) {}

  public record DiskList(List<DiskReport> disks) {}
}
