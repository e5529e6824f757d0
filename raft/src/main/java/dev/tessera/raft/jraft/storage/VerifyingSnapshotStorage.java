package dev.tessera.raft.jraft.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import dev.tessera.disk.store.RocksDbStore;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies a downloaded snapshot in JRaft's temporary directory. Damage on the sender's disk then
 * fails one installation, and leaves the receiver's snapshot, log and store as they are.
 */
public final class VerifyingSnapshotStorage extends LocalSnapshotStorage {
  /** The error of an installation that asks the sender to verify its files. */
  public static final RaftError DAMAGED_DOWNLOAD = RaftError.EBADNODE;

  private static final Logger LOG = LoggerFactory.getLogger(VerifyingSnapshotStorage.class);

  /** The directory in which {@link LocalSnapshotStorage} creates each snapshot. */
  private static final String TEMPORARY_DIRECTORY_NAME = "temp";

  private final String directory;
  private final RaftOptions raftOptions;
  private final RocksDbStore store;

  /** A canceled download may still be verifying the temporary directory that the next one needs. */
  private final Object temporaryDirectoryLock = new Object();

  private volatile Runnable downloadListener = () -> {};

  public VerifyingSnapshotStorage(String directory, RaftOptions raftOptions, RocksDbStore store) {
    super(directory, null, raftOptions);
    this.directory = directory;
    this.raftOptions = raftOptions;
    this.store = store;
  }

  @Override
  public @Nullable SnapshotWriter create(boolean fromEmpty) {
    synchronized (temporaryDirectoryLock) {
      return super.create(fromEmpty);
    }
  }

  /** Returns whether {@link #create} would find or could create its directory now. */
  public boolean canCreateDirectory() {
    Path temporary = Path.of(directory, TEMPORARY_DIRECTORY_NAME);
    // A download holds the lock for long, but only while its directory exists.
    if (Files.isDirectory(temporary)) {
      return true;
    }
    synchronized (temporaryDirectoryLock) {
      try {
        Files.delete(Files.createDirectory(temporary));
        return true;
      } catch (IOException _) {
        return false;
      }
    }
  }

  /** Runs {@code listener} before each download. */
  public void setDownloadListener(Runnable listener) {
    downloadListener = listener;
  }

  @Override
  public @Nullable SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
    downloadListener.run();
    LocalSnapshotCopier copier = new LocalSnapshotCopier();
    copier.setStorage(new DownloadStorage(copier));
    if (!copier.init(escapeHost(uri), options)) {
      return null;
    }
    copier.start();
    return copier;
  }

  /** JRaft splits the address in {@code uri} at its first colon, which an IPv6 host contains. */
  private static String escapeHost(String uri) {
    int start = Snapshot.REMOTE_SNAPSHOT_URI_SCHEME.length();
    int end = uri.lastIndexOf(':');
    return uri.substring(0, start)
        + URLEncoder.encode(uri.substring(start, end), UTF_8)
        + uri.substring(end);
  }

  /** Returns the sender's address, given the one to which a download sends its requests. */
  public static String unescapeAddress(String address) {
    return URLDecoder.decode(address, UTF_8);
  }

  /** The two methods through which one {@code copier} uses the storage. */
  private final class DownloadStorage extends LocalSnapshotStorage {
    private final LocalSnapshotCopier copier;

    DownloadStorage(LocalSnapshotCopier copier) {
      super(directory, null, raftOptions);
      this.copier = copier;
    }

    @Override
    public @Nullable SnapshotWriter create(boolean fromEmpty) {
      SnapshotWriter empty = VerifyingSnapshotStorage.this.create(true);
      return empty == null ? null : new DownloadWriter(empty.getPath(), copier);
    }

    @Override
    public @Nullable SnapshotReader open() {
      return VerifyingSnapshotStorage.this.open();
    }
  }

  /**
   * Passes each failure to the {@code copier}. JRaft would ignore it, and load the previous
   * snapshot under the log ID of the download.
   */
  private final class DownloadWriter extends LocalSnapshotWriter {
    private final LocalSnapshotCopier copier;
    private SnapshotMeta remoteMeta = SnapshotMeta.getDefaultInstance();

    DownloadWriter(String path, LocalSnapshotCopier copier) {
      super(path, VerifyingSnapshotStorage.this, raftOptions);
      this.copier = copier;
    }

    @Override
    public boolean saveMeta(SnapshotMeta meta) {
      remoteMeta = meta;
      return super.saveMeta(meta);
    }

    @Override
    public void close(boolean keepDataOnError) throws IOException {
      synchronized (temporaryDirectoryLock) {
        if (isOk()) {
          verifyDownload();
        }
        if (!copier.isOk()) {
          setError(RaftError.ECANCELED, "The download has failed");
        }
        try {
          super.close(keepDataOnError);
        } finally {
          if (copier.isOk() && getLastSnapshotIndex() != remoteMeta.getLastIncludedIndex()) {
            copier.setError(RaftError.EIO, "Cannot store the snapshot in directory=%s", getPath());
          }
        }
      }
    }

    private void verifyDownload() {
      try {
        SnapshotVerifier.verifySnapshot(this, remoteMeta, store, () -> !copier.isOk());
      } catch (IOException | RuntimeException failure) {
        LOG.warn("Discarding the snapshot in directory={}: {}", getPath(), failure.toString());
        copier.setError(DAMAGED_DOWNLOAD, "The download fails its verification: %s", failure);
      }
    }
  }
}
