package dev.tessera.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.policy.SessionPolicy;
import dev.tessera.protocol.cluster.AccessKey;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionTokensTest {
  private static final AccessKey KEY = new AccessKey("KEY", "secret", "", List.of());
  private static final Session SESSION = new Session("alice", 900, SessionPolicy.UNRESTRICTED);

  private final SessionTokens tokens = new SessionTokens();

  @Test
  void reusesAVerifiedClaimOnlyForItsTokenAndParentSecret() {
    SessionTokens.Credentials issued = tokens.issueCredentials(KEY, SESSION);
    String id = issued.accessKeyId();
    SessionTokens.Claim claim = tokens.findClaim(KEY, id, issued.token());
    assertThat(claim.getSecret()).isEqualTo(issued.secret());
    assertThat(tokens.findClaim(KEY, id, issued.token())).isNotSameAs(claim);

    assertThat(tokens.acceptClaim(claim, 0)).isEqualTo(SESSION);

    AccessKey rotated = new AccessKey("KEY", "other", "", List.of());
    assertThat(tokens.findClaim(KEY, id, issued.token())).isSameAs(claim);
    assertThat(tokens.findClaim(KEY, id, issued.token() + "A").getSecret())
        .isNotEqualTo(issued.secret());
    assertThat(tokens.findClaim(rotated, id, issued.token()).getSecret())
        .isNotEqualTo(issued.secret());
  }

  @Test
  void keepsABusySessionWhileOthersPassThrough() {
    SessionTokens.Credentials busy = tokens.issueCredentials(KEY, SESSION);
    SessionTokens.Claim claim = tokens.findClaim(KEY, busy.accessKeyId(), busy.token());
    tokens.acceptClaim(claim, 0);

    for (int index = 0; index < 10_000; index++) {
      tokens.acceptClaim(tokens.findClaim(KEY, "TT" + index, busy.token()), 0);
      assertThat(tokens.findClaim(KEY, busy.accessKeyId(), busy.token())).isSameAs(claim);
    }
  }
}
