package dev.tessera.protocol.cluster;

import dev.tessera.rpc.WireVersions;

/**
 * What a node has recently measured of its machine. A value that it does not measure is 0.
 *
 * @param coreSetId equal for the processes that may run on the same cores of one kernel
 * @param lostCpuPercent the share of those cores' time that the hypervisor or other processes take
 * @param syncMicros the mean duration of a sync of the Raft logs
 * @param roundTripMicros the shortest of the last round trips to a peer in each zone
 * @param idleCorePercent the idle time of those cores, where 100 is one whole core
 */
public record MachineSpeed(
    int coreSetId, int lostCpuPercent, long syncMicros, long roundTripMicros, int idleCorePercent) {
  public static final int WIRE_VERSION = WireVersions.VERSION_4;

  public MachineSpeed withRoundTripMicros(long micros) {
    return new MachineSpeed(coreSetId, lostCpuPercent, syncMicros, micros, idleCorePercent);
  }
}
