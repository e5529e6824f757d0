package dev.tessera.simulation;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.object.Attribute;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.UploadRecord;
import dev.tessera.protocol.object.VersionId;
import java.util.ArrayList;
import java.util.List;

/** Random requests at random gateways. The rate is high around faults, and low in between. */
final class Workload {
  private static final int MAX_PENDING_REQUESTS_PER_GATEWAY = 12;
  private static final int MAX_OPEN_UPLOAD_COUNT = 4;

  /** Enough uploads to divide the copy of a range into pages. */
  private static final int PRELOADED_UPLOAD_COUNT = 40;

  private final Simulator simulator;
  private final Cluster cluster;
  private final Clients clients;
  private final ReferenceModel model;
  private final List<ObjectKey> hotKeys;
  private final List<Listing> listings = new ArrayList<>();
  private final double writeProbability;

  private int rateFactor = 1;
  private int generation;
  private int lastId;
  private long burstEndMillis;
  private boolean stopped;

  Workload(Cluster cluster, Clients clients, ReferenceModel model) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
    this.clients = clients;
    this.model = model;
    hotKeys = simulator.drawElements(KeySpace.KEYS, simulator.drawInt(1, 5));
    writeProbability = simulator.drawElement(List.of(0.15, 0.3, 0.5));

    // A few fixed listings, so that their pages are found in the caches.
    while (listings.size() < 4) {
      ObjectKey prefix = drawPrefix();
      ObjectKey start =
          simulator.drawBoolean(0.8) ? prefix : simulator.drawElement(KeySpace.BOUNDARIES);
      if (start.getBucketId() == prefix.getBucketId()) {
        listings.add(
            new Listing(
                prefix,
                start,
                simulator.drawElement(List.of("", "/", "/", "b/")),
                simulator.drawElement(List.of(1, 2, 3, 1000))));
      }
    }
  }

  void start() {
    for (int count = simulator.drawBoolean(0.15) ? PRELOADED_UPLOAD_COUNT : 0; count > 0; count--) {
      clients.write(cluster.getGateways().getFirst(), createUploadMutation(List.of()));
    }
    sendRequests();
  }

  private void sendRequests() {
    if (!stopped) {
      for (int count = rateFactor * (simulator.drawBoolean(0.15) ? 5 : 1); count > 0; count--) {
        sendRandomRequest(writeProbability);
      }
      simulator.scheduleWithin(
          0, simulator.getMillis() < burstEndMillis ? 30 : 300, this::sendRequests);
    }
  }

  void stop() {
    stopped = true;
  }

  void multiplyRate(int factor) {
    rateFactor *= factor;
  }

  void raiseRate(int durationMillis) {
    burstEndMillis = Math.max(burstEndMillis, simulator.getMillis() + durationMillis);
  }

  /** Returns the generation of new blobs, after raising it. */
  int raiseGeneration() {
    return ++generation;
  }

  ObjectKey drawKey() {
    return simulator.drawElement(simulator.drawBoolean(0.6) ? hotKeys : KeySpace.KEYS);
  }

  /** Sends writes within the next few milliseconds, to overlap a short step of the protocol. */
  void sendWriteBurst() {
    for (int count = 0; count < 4; count++) {
      simulator.scheduleWithin(0, 10, () -> sendRandomRequest(1));
    }
  }

  /** Delivers an abandoned abort to {@code gateway} after a later part of its upload. */
  void delayUploadEnd(GatewayNode gateway) {
    if (!model.getUploads().isEmpty()) {
      ReferenceModel.OpenUpload upload = simulator.drawElement(model.getUploads());
      Runnable delivery =
          clients.delayAbandonedWrite(
              gateway, new Mutation.AbortUpload(upload.key(), upload.record().uploadId()));
      clients
          .write(simulator.drawElement(cluster.getGateways()), createPart(upload))
          .thenRun(delivery);
    }
  }

  Mutation createPut(ObjectKey key, Condition condition) {

    Content content = new Content(new byte[0], createBlobs());
    return new Mutation.PutObject(
        key,
        new ObjectRecord(createSummary(key), content, List.of(), List.of(), null, null),
        condition);
  }

  private void sendRandomRequest(double probabilityOfWrite) {
    GatewayNode gateway = simulator.drawElement(cluster.getGateways());
    if (stopped
        || !gateway.isListening()
        || gateway.getPendingCount() >= MAX_PENDING_REQUESTS_PER_GATEWAY) {
      return;
    }
    List<ReferenceModel.OpenUpload> uploads = model.getUploads();
    int choice = simulator.drawInt(0, 99);
    if (simulator.drawBoolean(probabilityOfWrite)) {
      clients.write(gateway, choice < 75 ? createObjectMutation() : createUploadMutation(uploads));
    } else if (choice < 22) {
      clients.listObjects(gateway, simulator.drawElement(listings));
    } else if (choice < 25) {
      clients.listUploads(gateway, drawPrefix(), simulator.drawInt(1, 5));
    } else if (choice < 30 && !uploads.isEmpty()) {
      ReferenceModel.OpenUpload upload = simulator.drawElement(uploads);
      clients.getUpload(gateway, upload.key(), upload.record().uploadId());
    } else if (choice >= 96) {
      clients.listVersions(gateway, drawPrefix());
    } else if (choice >= 90) {
      ObjectKey key = drawKey();
      clients.getVersion(gateway, key, drawVersionId(key));
    } else {
      clients.getObject(gateway, drawKey());
    }
  }

  private Mutation createObjectMutation() {
    ObjectKey key = drawKey();
    if (model.getVersions(key).size() > 1 && simulator.drawBoolean(0.3)) {
      simulator.countPath(RarePath.VERSION_DELETION_SENT);
      return new Mutation.DeleteVersion(key, drawVersionId(key), Condition.NONE, false);
    }
    int choice = simulator.drawInt(0, 9);
    if (choice == 0) {
      return new Mutation.SetTags(key, List.of(new Attribute("tag", "t" + ++lastId)));
    }
    ObjectRecord source = model.getObject(key);
    if (choice == 9 && source != null) {
      return createSelfCopy(key, source);
    }
    return choice < 4
        ? new Mutation.DeleteObject(key, drawCondition(key))
        : createPut(key, drawCondition(key));
  }

  /** Half of the copies onto the key of their source keep its content. */
  private Mutation createSelfCopy(ObjectKey key, ObjectRecord source) {
    Condition condition = drawCondition(key);
    Condition.Source unchanged = Condition.Source.of(null, source);
    if (lastId % 2 == 0) {
      return createPut(key, condition.withSource(unchanged));
    }
    Content omitted = new Content(new byte[0], List.of());
    return new Mutation.PutObject(
        key,
        new ObjectRecord(createSummary(key), omitted, List.of(), List.of(), null, null),
        condition.withSource(unchanged.withKeptContent()));
  }

  private Mutation createUploadMutation(List<ReferenceModel.OpenUpload> uploads) {
    if (uploads.size() < simulator.drawInt(1, MAX_OPEN_UPLOAD_COUNT)) {
      boolean expired = simulator.drawBoolean(0.5);
      return new Mutation.CreateUpload(
          drawKey(),
          new UploadRecord(
              "u" + ++lastId + (expired ? "-expired" : "-recent"),
              expired ? WriteChecker.EXPIRED_UPLOAD_MILLIS : 0,
              List.of(),
              List.of(),
              null,
              null));
    }
    ReferenceModel.OpenUpload upload = simulator.drawElement(uploads);
    String uploadId = upload.record().uploadId();
    int choice = simulator.drawInt(0, 9);
    if (choice == 0 && upload.record().initiatedMillis() == 0) {
      return new Mutation.AbortUpload(upload.key(), uploadId);
    }
    if (choice > 2 || upload.parts().isEmpty()) {
      return createPart(upload);
    }
    List<PartRecord> parts =
        upload.parts().values().stream().limit(simulator.drawInt(1, 2)).toList();
    ObjectRecord object =
        new ObjectRecord(
            createSummary(upload.key()),
            new Content(
                new byte[0], parts.stream().flatMap(part -> part.blobs().stream()).toList()),
            List.of(),
            List.of(),
            null,
            new ObjectRecord.Multipart(
                uploadId,
                parts.stream()
                    .map(part -> new ObjectRecord.Part(part.number(), 1, null))
                    .toList()));
    return new Mutation.CompleteUpload(upload.key(), object, drawCondition(upload.key()));
  }

  private Mutation createPart(ReferenceModel.OpenUpload upload) {
    return new Mutation.PutPart(
        upload.key(),
        upload.record().uploadId(),
        new PartRecord(simulator.drawInt(1, 2), createSummary(upload.key()), createBlobs(), null));
  }

  private Condition drawCondition(ObjectKey key) {
    ObjectRecord current = model.getObject(key);
    return switch (simulator.drawInt(0, 11)) {
      case 0 -> new Condition(null, true);
      case 1 -> new Condition("*", false);
      case 2, 3 -> new Condition(current == null ? "none" : current.summary().etag(), false);
      default -> Condition.NONE;
    };
  }

  /** Prefers the newest versions, so that the same ones are read from the caches and deleted. */
  private VersionId drawVersionId(ObjectKey key) {
    List<VersionModel.Version> versions = model.getVersions(key);
    return versions.isEmpty() || simulator.drawBoolean(0.2)
        ? VersionId.NULL
        : simulator.drawElement(versions.subList(0, Math.min(3, versions.size()))).id();
  }

  private ObjectKey drawPrefix() {
    return ObjectKey.of(
        drawKey().getBucketId(), simulator.drawElement(List.of("", "", "a", "a/", "a/b", "b/")));
  }

  private ObjectSummary createSummary(ObjectKey key) {
    return new ObjectSummary(1, DateChecker.getWriteMillis(cluster, key), "e" + ++lastId);
  }

  /** Some uploads are slow, and still have the previous generation. */
  private List<BlobRef> createBlobs() {
    int blobGeneration = Math.max(0, generation - (simulator.drawBoolean(0.1) ? 1 : 0));
    return List.of(new BlobRef(Cluster.VOLUME_ID, blobGeneration, ++lastId, 1));
  }
}
