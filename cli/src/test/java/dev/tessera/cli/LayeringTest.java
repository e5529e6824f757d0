package dev.tessera.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The module structure. Maven alone would allow any dependency that is not a cycle. */
class LayeringTest {
  static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("dev.tessera");

  @ParameterizedTest
  @CsvSource({
    "rpc, ''",
    "s3, ''",
    "loadtest, rpc",
    "protocol, rpc",
    "cache, rpc protocol",
    "disk, rpc",
    "raft, rpc disk",
    "command, rpc protocol disk",
    "witness, rpc protocol",
    "blob, rpc protocol cache disk",
    "metadata, rpc protocol cache disk raft",
    "coordinator, rpc protocol disk raft",
    "gateway, rpc protocol cache s3"
  })
  void dependsOnlyOnLowerModules(String module, String lowerModules) {
    String allowed = (module + " " + lowerModules).strip().replace(' ', '|');
    noClasses()
        .that()
        .resideInAPackage("dev.tessera." + module + "..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("dev\\.tessera\\.(?!(" + allowed + ")\\.).*")
        .check(CLASSES);
  }

  @Test
  void hasNoCycleBetweenPackages() {
    slices().matching("dev.tessera.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void confinesTheRaftLibraryToItsAdapter() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.tessera.raft..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("com.alipay..")
        .check(CLASSES);
  }

  @Test
  void keepsProtocolLogicIndependentOfTheTransport() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "dev.tessera.protocol..",
            "dev.tessera.coordinator..",
            "dev.tessera.witness..",
            "dev.tessera.metadata..",
            "dev.tessera.gateway.metadata..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("dev.tessera.rpc.netty..", "io.netty.channel..")
        .check(CLASSES);
  }
}
