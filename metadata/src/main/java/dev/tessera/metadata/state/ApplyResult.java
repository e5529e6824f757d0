package dev.tessera.metadata.state;

import dev.tessera.protocol.metadata.WriteResult;
import java.util.List;

/**
 * The outcome of a {@link GroupCommand}.
 *
 * @param state the state after the command
 * @param writeResults for an accepted batch, the result on each request
 */
public record ApplyResult(boolean accepted, GroupState state, List<WriteResult> writeResults) {}
