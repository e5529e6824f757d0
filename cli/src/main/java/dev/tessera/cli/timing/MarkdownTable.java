package dev.tessera.cli.timing;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A table whose first columns are text, and whose other columns are numbers. */
final class MarkdownTable {
  private static final String MISSING = "n/a";
  private static final Pattern MARKUP = Pattern.compile("[\\\\|<>`*\\[\\]]");
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

  private final int textColumnCount;
  private final List<String> titles;
  private final List<List<String>> rows = new ArrayList<>();

  MarkdownTable(List<String> textTitles, List<String> numberTitles) {
    textColumnCount = textTitles.size();
    titles = Stream.concat(textTitles.stream(), numberTitles.stream()).toList();
  }

  void addRow(List<String> texts, List<String> numbers) {
    List<String> cells = Stream.concat(texts.stream(), numbers.stream()).toList();
    if (cells.size() != titles.size()) {
      throw new IllegalStateException("row=" + cells + " does not fit titles=" + titles);
    }
    rows.add(cells);
  }

  /** Prints the table under {@code heading}, or says that it has no rows. */
  void print(PrintWriter output, String heading, String explanation) {
    output.printf("### %s%n%n", heading);
    if (rows.isEmpty()) {
      output.printf("Not recorded.%n%n");
      return;
    }
    output.printf("%s%n%n", explanation);
    output.println(formatRow(titles));
    output.println(
        "|" + "---|".repeat(textColumnCount) + "--:|".repeat(titles.size() - textColumnCount));
    rows.forEach(row -> output.println(formatRow(row)));
    output.println();
  }

  /** Formats about three significant digits, and all digits before the point. */
  static String formatNumber(double value) {
    if (!Double.isFinite(value)) {
      return MISSING;
    }
    String format =
        value >= 100 || value == 0
            ? "%,.0f"
            : value >= 10 ? "%.1f" : value >= 0.1 ? "%.2f" : "%.3f";
    return String.format(Locale.ROOT, format, value);
  }

  static String formatCount(double count) {
    return String.format(Locale.ROOT, "%,.0f", count);
  }

  static String formatShare(double share) {
    return Double.isFinite(share) ? String.format(Locale.ROOT, "%.0f%%", share * 100) : MISSING;
  }

  private static String formatRow(List<String> cells) {
    return cells.stream()
        .map(cell ->
            MARKUP.matcher(CONTROL_CHARACTER.matcher(cell).replaceAll(" ")).replaceAll("\\\\$0"))
        .collect(Collectors.joining(" | ", "| ", " |"));
  }
}
