package dev.tessera.metadata.state.row;

import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.rpc.Codec;

/** The codecs of the rows that several classes read. */
public final class RowCodecs {

  public static final Codec<ObjectSummary> SUMMARY = Codec.of(ObjectSummary.class);
  public static final Codec<Upload> UPLOAD = Codec.of(Upload.class);
  public static final Codec<PartRecord> PART = Codec.of(PartRecord.class);

  private RowCodecs() {}
}
