package dev.tessera.gateway.encryption;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.DrbgParameters;
import org.junit.jupiter.api.Test;

class PrimitivesTest {
  @Test
  void generatesKeysWithTheStrengthOfAes256() {
    var parameters = (DrbgParameters.Instantiation) Primitives.createGenerator().getParameters();
    assertThat(parameters.getStrength()).isEqualTo(256);
  }
}
