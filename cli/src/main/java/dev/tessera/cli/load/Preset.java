package dev.tessera.cli.load;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Named defaults for the options of the main traffic. Explicit options take precedence. */
enum Preset {
  MAIN(""),
  /** Small records with UUID names in about ten large prefixes, with many existence checks. */
  UUID(
      """
      --key-shape=uuid --objects=1000000 --objects-per-prefix=250000 --max-live-size=4GiB
      --sizes=200B,1KiB,32KiB --skew=0.8 --recency=0.2 --missing=0.2 --list-page-size=100
      --mix=get=50,head=30,conditional-get=8,list=2,put=8,overwrite=1,delete=1
      """),
  /** Larger objects with long Unicode names in many small date prefixes, which are often listed. */
  ARCHIVE(
      """
      --key-shape=dated --objects=400000 --objects-per-prefix=8
      --sizes=512B,8KiB,512KiB --size-sigma=1.1 --skew=1.1 --recency=0.3 --missing=0.03
      --mix=get=35,head=20,conditional-get=15,list=20,put=6,overwrite=2,delete=2
      """);

  static final String OPTION_NAME = "--preset";

  /** Picocli asks for defaults after it has parsed the arguments. */
  static final class DefaultProvider implements IDefaultValueProvider {
    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
      return argument instanceof OptionSpec option
              && option.command().findOption(OPTION_NAME).getValue() instanceof Preset preset
          ? preset.findValue(option.longestName())
          : null;
    }
  }

  private final String arguments;

  Preset(String arguments) {
    this.arguments = arguments;
  }

  private @Nullable String findValue(String optionName) {
    return Arrays.stream(arguments.split("\\s+"))
        .filter(argument -> argument.startsWith(optionName + "="))
        .map(argument -> argument.substring(optionName.length() + 1))
        .findFirst()
        .orElse(null);
  }
}
