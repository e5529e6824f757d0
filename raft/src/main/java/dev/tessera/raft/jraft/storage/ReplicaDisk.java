package dev.tessera.raft.jraft.storage;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.entity.LogId;
import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.log.SegmentLog;
import dev.tessera.raft.AcceptanceTerms;
import dev.tessera.raft.identity.Position;
import dev.tessera.raft.identity.Progress;
import dev.tessera.raft.jraft.storage.VoteRecord.Phase;
import dev.tessera.rpc.NodeRef;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of one replica's files: creation, destruction, and the rebuild after corruption.
 *
 * <p>A replica that discards its log keeps its term and vote, and abstains from elections until its
 * log is complete again. For a rebuild it moves to a new term. A leader of that term or a later one
 * was elected without its vote, and so holds every committed entry; once one of that leader's
 * entries is durable here, so is everything that this replica had helped to commit.
 */
public final class ReplicaDisk {
  public static final String VOTE_FILE_SUFFIX = ".vote";

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaDisk.class);
  private static final SecureRandom INCARNATIONS = new SecureRandom();

  private final Path voteFile;
  private final Path directory;
  private final Path corruptDirectory;
  private final long incarnation = INCARNATIONS.nextLong();
  private final AtomicReference<Position> position;
  private volatile Position startPosition;
  private volatile VoteRecord record;
  private volatile LogId lastLogId = new LogId();

  private ReplicaDisk(Path root, String groupName, VoteRecord record) {
    this.record = record;
    voteFile = root.resolve(groupName + VOTE_FILE_SUFFIX);
    directory = root.resolve(groupName);
    corruptDirectory = root.resolve(groupName + ".corrupt");
    startPosition = new Position(record.sequence(), 0);
    position = new AtomicReference<>(startPosition);
  }

  /**
   * Loads the vote file, or creates it with {@code initialVoters}.
   *
   * @throws CorruptDataException if the replica's term and vote are lost
   */
  public static ReplicaDisk load(Path root, String groupName, List<NodeRef> initialVoters)
      throws IOException {
    Path voteFile = root.resolve(groupName + VOTE_FILE_SUFFIX);
    if (Files.notExists(voteFile)) {
      if (Files.exists(root.resolve(groupName))) {
        throw new CorruptDataException("Missing file=" + voteFile);
      }
      VoteFile.create(voteFile, VoteRecord.create(initialVoters));
    }
    DurableFiles.syncPath(voteFile);
    return new ReplicaDisk(root, groupName, VoteFile.read(voteFile));
  }

  /** Completes any pending change of phase, so that the directory holds a log. */
  public void prepareDirectory() throws IOException {
    if (record.phase() == Phase.ACTIVE) {
      return;
    }
    if (record.phase() == Phase.CORRUPT) {
      if (Files.exists(directory) && Files.notExists(corruptDirectory)) {
        DurableFiles.renamePath(directory, corruptDirectory);
      }
      long nextTerm = record.term() + 1;
      updateRecord(old ->
          old.withVote(nextTerm, "").withFloor(new LogId(0, nextTerm)).withPhase(Phase.CREATING));
      LOG.warn("Rebuilding directory={} from the other replicas", directory);
    }
    DurableFiles.deleteDirectory(directory);
    SegmentLog.create(getLogDirectory());
    DurableFiles.createDirectories(getSnapshotDirectory());
    updateRecord(old -> old.withPhase(Phase.ACTIVE));
  }

  Path getLogDirectory() {
    return directory.resolve("log");
  }

  public Path getSnapshotDirectory() {
    return directory.resolve("snapshots");
  }

  public Path getStoreDirectory() {
    return directory.resolve("state");
  }

  public VoteRecord getRecord() {
    return record;
  }

  /** Fixes the position from which this run starts. Call it before the first message. */
  public void markStart() {
    startPosition = getPosition();
  }

  /** Makes this run start from beyond {@code sequence}, as if it had found that on disk. */
  public void raiseStart(long sequence) throws IOException {
    updateRecord(old -> old.withSequence(Math.max(old.sequence(), sequence)));
    markStart();
  }

  public Progress getProgress() {
    return new Progress(incarnation, startPosition, getPosition());
  }

  public long getDurableIndex() {
    return getPosition().logIndex();
  }

  /** Returns the highest term that the log or a snapshot has held in this run. */
  public long getLastTerm() {
    return lastLogId.getTerm();
  }

  /** Returns whether the log ends before an operator's acceptance that {@code term} follows. */
  public boolean precedesAcceptance(long term) {
    return AcceptanceTerms.followsAcceptance(term, getLastTerm());
  }

  public boolean canVote() {
    return record.floorTerm() == 0;
  }

  /** Stores a term and vote. Returns false if the replica abstains, and so stored only the term. */
  synchronized boolean storeVote(long term, String candidate) throws IOException {
    boolean permitted = candidate.isEmpty() || canVote();
    if (permitted || term > record.term()) {
      updateRecord(old -> old.withVote(term, permitted ? candidate : ""));
    }
    return permitted;
  }

  public void storeHasPeers(boolean hasPeers) throws IOException {
    if (hasPeers != record.hasPeers()) {
      updateRecord(old -> old.withPeers(hasPeers));
    }
  }

  /** Raises the sequence, so that the position does not fall when the log index does. */
  void prepareLogTruncation() throws IOException {
    setDurableIndex(0);
    updateRecord(UnaryOperator.identity());
  }

  void setDurableIndex(long index) {
    position.updateAndGet(old -> new Position(old.sequence(), index));
  }

  /** Notes that the log or a snapshot durably holds every entry through {@code logId}. */
  public void recordDurableEntry(LogId logId) throws IOException {
    if (logId.compareTo(lastLogId) > 0) {
      lastLogId = logId.copy();
    }
    if (!canVote() && logId.compareTo(record.getFloor()) >= 0) {
      updateRecord(old -> old.withFloor(new LogId()));
      LOG.info("The replica in directory={} has caught up and votes again", directory);
    }
  }

  /** Returns whether files exist that a rebuild has set aside. */
  public boolean hasCorruptCopy() {
    return Files.exists(corruptDirectory);
  }

  /** Deletes the files that a rebuild had set aside, once the rebuild is complete. */
  public void deleteCorruptCopy() throws IOException {
    if (canVote()) {
      DurableFiles.deleteDirectory(corruptDirectory);
    }
  }

  /** Orders a rebuild at the next open. Returns false for a sole replica, which has no source. */
  public synchronized boolean markCorrupt() throws IOException {
    if (record.phase() != Phase.ACTIVE || !record.hasPeers()) {
      return false;
    }
    updateRecord(old -> old.withPhase(Phase.CORRUPT));
    return true;
  }

  /** Deletes the replica. A member with an outdated configuration gets no vote from a new one. */
  public void destroy() throws IOException {
    if (record.phase() != Phase.DESTROYED) {
      LogId floor = lastLogId.compareTo(record.getFloor()) > 0 ? lastLogId : record.getFloor();
      updateRecord(old -> old.withFloor(floor).withPeers(true).withPhase(Phase.DESTROYED));
    }
    DurableFiles.deleteDirectory(directory);
    DurableFiles.deleteDirectory(corruptDirectory);
  }

  private Position getPosition() {
    return requireNonNull(position.get());
  }

  private synchronized void updateRecord(UnaryOperator<VoteRecord> change) throws IOException {
    VoteRecord next = change.apply(record).withNextSequence();
    VoteFile.update(voteFile, next);
    record = next;
    position.updateAndGet(old -> new Position(next.sequence(), old.logIndex()));
  }
}
