package dev.tessera.metadata.state;

import dev.tessera.protocol.metadata.WriteResult;
import java.util.List;

/**
 * The outcome of a {@link GroupCommand}.
 *
 * @param state the state after the command
 * @param writeResults for an accepted batch, the result on each request
 * @param overwriteIndexes the unconditional writes that have replaced all that their key held,
 *     counted across a batch's requests, in ascending order
 */
public record ApplyResult(
    boolean accepted, GroupState state, List<WriteResult> writeResults, int[] overwriteIndexes) {}
