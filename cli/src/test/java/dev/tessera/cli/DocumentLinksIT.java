package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.commonmark.ext.gfm.tables.TablesExtension;
import org.commonmark.ext.heading.anchor.HeadingAnchorExtension;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Node;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.html.HtmlRenderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every relative link of the documents leads to a file, and to a heading if it names one. */
class DocumentLinksIT {
  private static final Parser PARSER =
      Parser.builder().extensions(List.of(TablesExtension.create())).build();
  private static final HtmlRenderer RENDERER =
      HtmlRenderer.builder().extensions(List.of(HeadingAnchorExtension.create())).build();

  @ParameterizedTest
  @ValueSource(strings = {"..", "target/tessera"})
  void hasNoDeadLinkInTheCheckoutOrTheRelease(Path root) throws IOException {
    List<String> deadLinks = new ArrayList<>();
    for (String directory : List.of(".", "docs", "docs/design", "journal")) {
      try (Stream<Path> files = Files.list(root.resolve(directory))) {
        for (Path document : files.filter(file -> file.toString().endsWith(".md")).toList()) {
          findDeadLinks(document).forEach(link -> deadLinks.add(document + " links to " + link));
        }
      }
    }
    assertThat(deadLinks).isEmpty();
  }

  @Test
  void findsMissingFilesAndHeadings(@TempDir Path directory) throws IOException {
    Path document =
        Files.writeString(
            directory.resolve("a.md"),
            "# A `title`\n\n[1](#a-title) [2](a.md#a-title) [3](#other) ![4](b.png) [5](https://x.test)");
    assertThat(findDeadLinks(document)).containsExactly("#other", "b.png");
  }

  private static List<String> findDeadLinks(Path document) throws IOException {
    List<String> deadLinks = new ArrayList<>();
    for (String link : listLinks(document)) {
      String[] parts = link.split("#", 2);
      Path target = parts[0].isEmpty() ? document : document.resolveSibling(parts[0]);
      if (!link.contains("://")
          && !(Files.exists(target) && (parts.length == 1 || hasHeading(target, parts[1])))) {
        deadLinks.add(link);
      }
    }
    return deadLinks;
  }

  private static boolean hasHeading(Path document, String anchor) throws IOException {
    return RENDERER.render(parseDocument(document)).contains(" id=\"" + anchor + "\"");
  }

  private static List<String> listLinks(Path document) throws IOException {
    List<String> links = new ArrayList<>();
    parseDocument(document)
        .accept(
            new AbstractVisitor() {
              @Override
              public void visit(Link link) {
                links.add(link.getDestination());
              }

              @Override
              public void visit(Image image) {
                links.add(image.getDestination());
              }
            });
    return links;
  }

  private static Node parseDocument(Path document) throws IOException {
    return PARSER.parse(Files.readString(document));
  }
}
