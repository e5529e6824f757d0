package dev.tessera.command.config;

import static java.util.Objects.requireNonNull;

import dev.tessera.command.Failures;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlTable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Fills the options that the command line omits from the environment and from a TOML file. The
 * options are the only declaration of the settings: {@code --data-dir} is also {@code
 * TESSERA_DATA_DIR} and the key {@code data-dir}, and all three pass through the same converter.
 */
public final class Settings {
  private static final long MAX_FILE_BYTES = 64 << 10;

  /** A value and, for error messages, where it was found. */
  private record Setting(String origin, List<String> values) {}

  private final CommandLine command;

  private Settings(CommandLine command) {
    this.command = command;
  }

  /**
   * Applies the settings to a parsed command, or throws {@link ParameterException}.
   *
   * @param ignoredKeys keys that the file may hold although the command has no such option
   */
  public static void applyTo(
      CommandLine command, Map<String, String> environment, Predicate<String> ignoredKeys) {
    OptionSpec configOption = command.getCommandSpec().findOption(ConfigOption.NAME);
    if (configOption == null) {
      return;
    }
    Settings settings = new Settings(command);
    Path file = configOption.getValue();
    if (file == null && !environment.getOrDefault(getVariableName("config"), "").isEmpty()) {
      file = Path.of(environment.get(getVariableName("config")));
    }
    Map<String, Setting> values =
        file == null ? new HashMap<>() : settings.readFile(file, ignoredKeys);
    for (String key : listKeys(command)) {
      String variable = getVariableName(key);
      String value = environment.get(variable);
      if (value != null && !value.isEmpty()) {
        values.put(key, new Setting(variable, List.of(value)));
      }
    }
    values.forEach(settings::applySetting);
  }

  /** Returns the keys that {@code command} accepts. */
  public static Set<String> listKeys(CommandLine command) {
    return command.getCommandSpec().options().stream()
        .filter(option ->
            !option.usageHelp()
                && !option.versionHelp()
                && !option.longestName().equals(ConfigOption.NAME))
        .map(option -> option.longestName().substring(2))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns {@code value}, or throws an error that names the three ways to set {@code key}. */
  public static <T> T requireValue(CommandSpec spec, String key, @Nullable T value) {
    if (value == null) {
      throw new ParameterException(
          spec.commandLine(),
          "Missing setting: pass --%s, set %s, or put '%s' in the --config file"
              .formatted(key, getVariableName(key), key));
    }
    return value;
  }

  private static String getVariableName(String key) {
    return "TESSERA_" + key.toUpperCase(Locale.ROOT).replace('-', '_');
  }

  private Map<String, Setting> readFile(Path file, Predicate<String> ignoredKeys) {
    TomlParseResult toml = parseFile(file);
    Set<String> validKeys = listKeys(command);
    Map<String, Setting> values = new LinkedHashMap<>();
    for (String key : toml.keySet()) {
      String origin =
          "%s:%d: key '%s'"
              .formatted(file, requireNonNull(toml.inputPositionOf(List.of(key))).line(), key);
      if (validKeys.contains(key)) {
        OptionSpec option = command.getCommandSpec().findOption(key);
        Object value = requireNonNull(toml.get(List.of(key)));
        if (value instanceof TomlArray && option.type() == Path.class && ignoredKeys.test(key)) {
          // A storage node's list of disks is not the directory of a local cluster.
          continue;
        }
        boolean hasPaths = List.of(option.auxiliaryTypes()).contains(Path.class);
        values.put(
            key,
            new Setting(
                origin,
                formatValues(origin, option, value).stream()
                    .map(each -> hasPaths ? resolvePath(origin, file, each) : each)
                    .toList()));
      } else if (!ignoredKeys.test(key)) {
        throw createError(
            origin
                + " is unknown. The keys of '"
                + command.getCommandName()
                + "' are: "
                + String.join(", ", validKeys));
      }
    }
    return values;
  }

  /** A relative path is relative to the file, so that the working directory cannot select data. */
  private String resolvePath(String origin, Path file, String value) {
    try {
      return file.resolveSibling(value).toString();
    } catch (InvalidPathException exception) {
      throw createError(origin + ": " + exception.getReason());
    }
  }

  private TomlParseResult parseFile(Path file) {
    TomlParseResult toml;
    try {
      if (Files.size(file) > MAX_FILE_BYTES) {
        throw createError(file + " is larger than " + MAX_FILE_BYTES + " bytes");
      }
      toml = Toml.parse(Files.readString(file).replaceFirst("^\uFEFF", ""));
    } catch (CharacterCodingException exception) {
      throw createError(file + " is not UTF-8 text");
    } catch (IOException exception) {
      throw createError("Cannot read the configuration: " + Failures.describe(exception));
    } catch (StackOverflowError error) {
      throw createError(file + " is nested too deeply");
    }
    if (toml.hasErrors()) {
      TomlParseError error = toml.errors().getFirst();
      throw createError(
          "%s:%d:%d: %s"
              .formatted(
                  file, error.position().line(), error.position().column(), error.getMessage()));
    }
    return toml;
  }

  private List<String> formatValues(String origin, OptionSpec option, Object value) {
    if (value instanceof TomlArray array && option.isMultiValue()) {
      if (!array.isEmpty() && !array.toList().contains("")) {
        return array.toList().stream().map(Object::toString).toList();
      }
    } else if (value instanceof TomlArray || value instanceof TomlTable) {
      throw createError(origin + ": expected a single value");
    } else if (!value.toString().isEmpty()) {
      return List.of(value.toString());
    }
    throw createError(origin + ": the value is empty");
  }

  private void applySetting(String key, Setting setting) {
    OptionSpec option = command.getCommandSpec().findOption(key);
    if (command.getParseResult().hasMatchedOption(option)) {
      return;
    }
    // The copy shares the option's converter and the binding to its field.
    CommandLine parser =
        new CommandLine(CommandSpec.create().addOption(OptionSpec.builder(option).build()));
    try {
      parser
          .setCaseInsensitiveEnumValuesAllowed(true)
          .parseArgs(
              setting.values().stream()
                  .map(value -> option.longestName() + "=" + value)
                  .toArray(String[]::new));
    } catch (ParameterException exception) {
      throw createError(
          setting.origin()
              + ": "
              + String.valueOf(exception.getMessage())
                  .replaceFirst("^Invalid value for option '[^']*'( \\([^)]*\\))?: ", ""));
    }
  }

  private ParameterException createError(String message) {
    return new ParameterException(command, message);
  }
}
