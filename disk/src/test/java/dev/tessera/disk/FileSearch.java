package dev.tessera.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Searches the bytes of all files below a directory, which other threads may change. */
public final class FileSearch {
  private FileSearch() {}

  public static boolean containsText(Path directory, String text) {
    return !findTexts(directory, List.of(text)).isEmpty();
  }

  /** Returns the files with each of {@code texts} that any has. A character stands for a byte. */
  public static Map<String, List<Path>> findTexts(Path directory, Collection<String> texts) {
    Map<String, List<Path>> filesByText = new TreeMap<>();
    try {
      Files.walkFileTree(
          directory,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
                throws IOException {
              String content;
              try {
                content = attributes.isRegularFile() ? Files.readString(file, ISO_8859_1) : "";
              } catch (IOException failure) {
                return visitFileFailed(file, failure);
              }
              texts.stream()
                  .filter(content::contains)
                  .forEach(text ->
                      filesByText
                          .computeIfAbsent(text, _ -> new ArrayList<>())
                          .add(directory.relativize(file)));
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure)
                throws IOException {
              return failure instanceof NoSuchFileException
                  ? FileVisitResult.CONTINUE
                  : super.visitFileFailed(file, failure);
            }
          });
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return filesByText;
  }
}
