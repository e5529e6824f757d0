package dev.tessera.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecTest {
  enum Color {
    RED,
    GREEN
  }

  sealed interface Shape {}

  @Tag(1)
  record Circle(double radius) implements Shape {}

  @Tag(7)
  record Label(String text, @Nullable Color color) implements Shape {}

  record Everything(
      boolean flag,
      int count,
      long size,
      String name,
      byte[] bytes,
      int[] ints,
      long[] longs,
      Color color,
      List<Shape> shapes,
      List<Integer> numbers,
      Optional<Circle> circle,
      @Nullable String comment,
      byte @Nullable [] digest,
      List<@Nullable String> names,
      Empty empty) {}

  record Old(boolean flag, int count) {}

  record Extended(
      boolean flag,
      int count,
      long size,
      double ratio,
      String name,
      byte[] bytes,
      Color color,
      List<Shape> shapes,
      Optional<Circle> circle,
      @Nullable Circle nested,
      @Nullable String comment) {}

  record Payload(List<ByteBuf> buffers, int trailer) {}

  record Pair(Label first, long second) {}

  record Tree(List<Tree> children) {}

  sealed interface Ambiguous {}

  @Tag(1)
  record Left() implements Ambiguous {}

  @Tag(1)
  record Right() implements Ambiguous {}

  static final Codec<Everything> CODEC = Codec.of(Everything.class);
  static final Everything SAMPLE =
      new Everything(
          true,
          Integer.MIN_VALUE,
          Long.MAX_VALUE,
          "é😀",
          new byte[] {1, -1},
          new int[] {-1, 300},
          new long[] {Long.MIN_VALUE},
          Color.GREEN,
          List.of(new Circle(1.5), new Label("a", null)),
          List.of(5, -5),
          Optional.of(new Circle(2)),
          "comment",
          null,
          Arrays.asList("x", null),
          Empty.INSTANCE);

  @Test
  void roundTripsEveryComponentType() {
    assertThat(CODEC.decode(CODEC.encode(SAMPLE))).usingRecursiveComparison().isEqualTo(SAMPLE);
  }

  @Test
  void keepsTheStoredFormat() {
    byte[] encoded = Codec.of(Pair.class).encode(new Pair(new Label("ab", Color.GREEN), -65));
    assertThat(HexFormat.of().formatHex(encoded)).isEqualTo("020202616201018101");
  }

  @Test
  void defaultsAppendedComponents() {
    Everything expected =
        new Everything(
            true,
            3,
            0,
            "",
            new byte[0],
            new int[0],
            new long[0],
            Color.RED,
            List.of(),
            List.of(),
            Optional.empty(),
            null,
            null,
            List.of(),
            Empty.INSTANCE);
    assertThat(CODEC.decode(Codec.of(Old.class).encode(new Old(true, 3))))
        .usingRecursiveComparison()
        .isEqualTo(expected);
  }

  static Extended createExtended(double ratio, String comment) {
    return new Extended(
        true,
        3,
        0,
        ratio,
        "",
        new byte[0],
        Color.RED,
        new ArrayList<>(),
        Optional.empty(),
        null,
        comment);
  }

  @Test
  void letsOlderReleaseReadRecordWithUnusedComponents() {
    assertThat(Codec.of(Old.class).decode(Codec.of(Extended.class).encode(createExtended(0, null))))
        .isEqualTo(new Old(true, 3));
  }

  @Test
  void keepsTrailingValuesThatResembleDefaults() {
    Codec<Extended> codec = Codec.of(Extended.class);
    assertThat(codec.decode(codec.encode(createExtended(0, ""))).comment()).isEmpty();
    assertThat(
            Double.doubleToRawLongBits(
                codec.decode(codec.encode(createExtended(-0.0, null))).ratio()))
        .isEqualTo(Long.MIN_VALUE);
  }

  @Test
  void rejectsComponentsOfNewerRelease() {
    assertThatThrownBy(() -> Codec.of(Old.class).decode(CODEC.encode(SAMPLE)))
        .hasMessageContaining("newer release");
  }

  @Test
  void rejectsEveryTruncation() {
    byte[] encoded = CODEC.encode(SAMPLE);
    for (int length = 0; length < encoded.length; length++) {
      byte[] truncated = Arrays.copyOf(encoded, length);
      assertThatThrownBy(() -> CODEC.decode(truncated))
          .isInstanceOf(MalformedMessageException.class);
    }
  }

  @Test
  void retainsBuffersOnlyAfterSuccessfulRead() {
    Codec<Payload> codec = Codec.of(Payload.class);
    ByteBuf content = Unpooled.copiedBuffer("content", UTF_8);
    ByteBuf input = Unpooled.wrappedBuffer(codec.encode(new Payload(List.of(content), 1)));
    assertThat(content.readableBytes()).isEqualTo(7);
    assertThatThrownBy(() -> codec.read(input.slice(0, input.readableBytes() - 1)))
        .isInstanceOf(MalformedMessageException.class);
    assertThat(input.refCnt()).isEqualTo(1);
    Payload payload = codec.read(input);
    assertThat(payload.buffers()).containsExactly(content);
    assertThat(input.refCnt()).isEqualTo(2);
    codec.release(payload);
    assertThat(input.refCnt()).isEqualTo(1);
  }

  @Test
  void readsFirstComponentOnly() {
    Label label = new Label("first", Color.RED);
    byte[] encoded = Codec.of(Pair.class).encode(new Pair(label, 9));
    assertThat(Codec.readFirstComponent(Codec.of(Label.class), encoded)).isEqualTo(label);
  }

  @Test
  void rejectsRecursiveTypesAndDuplicateTags() {
    assertThatThrownBy(() -> Codec.of(Tree.class)).hasMessageContaining("recursive");
    assertThatThrownBy(() -> Codec.of(Ambiguous.class)).hasMessageContaining("Duplicate tag=1");
  }
}
