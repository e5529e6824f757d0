package dev.tessera.loadtest.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CatalogTest {
  private static final int KEYS_PER_PREFIX = 30;

  @ParameterizedTest
  @EnumSource
  void formatsParsableNamesInIndexOrder(KeyShape shape) {
    Catalog catalog = createCatalog(shape);
    for (int firstKey = 0; firstKey < 200 * KEYS_PER_PREFIX; firstKey += KEYS_PER_PREFIX) {
      List<Integer> keys = IntStream.range(firstKey, firstKey + KEYS_PER_PREFIX).boxed().toList();
      List<String> names = keys.stream().map(key -> encodeName(catalog, key)).toList();
      String prefix = catalog.formatPrefix(firstKey);

      assertThat(names).isSorted().allMatch(name -> name.startsWith(prefix));
      assertThat(names.stream().map(name -> parseName(catalog, name))).isEqualTo(keys);
    }
  }

  @ParameterizedTest
  @EnumSource
  void doesNotParseChangedNameAsItsKey(KeyShape shape) {
    Catalog catalog = createCatalog(shape);
    int key = 12_345;
    String name = encodeName(catalog, key);
    for (int index = 0; index < name.length(); index++) {
      StringBuilder changed = new StringBuilder(name);
      changed.setCharAt(index, (char) (name.charAt(index) ^ 1));

      assertThat(parseName(catalog, changed.toString())).as("index=%d", index).isNotEqualTo(key);
      assertThat(parseName(catalog, name.substring(0, index))).isEqualTo(Catalog.UNKNOWN_KEY);
    }
    assertThat(parseName(catalog, name + ".xmp")).isEqualTo(Catalog.UNKNOWN_KEY);
  }

  private static Catalog createCatalog(KeyShape shape) {
    return new Catalog("run/", shape, KEYS_PER_PREFIX, 1, new SizeDistribution(8, 8, 8, 0));
  }

  private static String encodeName(Catalog catalog, int key) {
    return new String(catalog.formatName(key).getBytes(UTF_8), ISO_8859_1);
  }

  private static int parseName(Catalog catalog, String name) {
    return catalog.parseName(name, 0, name.length());
  }
}
