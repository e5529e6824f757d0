package dev.tessera.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.gateway.policy.Effect;
import dev.tessera.gateway.policy.SessionPolicy;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.Action;
import dev.tessera.s3.QueryParameter;
import dev.tessera.s3.RequestHeaders;
import dev.tessera.s3.S3Request;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Policies are written with single quotes here. */
class SessionPolicyTest {
  private static final String ALLOW_ALL = "'Effect':'Allow','Action':'*','Resource':'*'";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        ALLOW_ALL + ",'Principal':'*' | element=Principal",
        "'Effect':'Allow','NotAction':'s3:GetObject','Resource':'*' | element=NotAction",
        "'Effect':'Allow','Action':'*','NotResource':'*' | element=NotResource",
        ALLOW_ALL + ",'Condition':{'IpAddress':{'aws:SourceIp':'10.0.0.0/8'}} | element=IpAddress",
        ALLOW_ALL + ",'Condition':{'StringLike':{'aws:Referer':'a'}} | element=aws:Referer",
        ALLOW_ALL + ",'Condition':{'StringLike':{'s3:prefix':[]}} | s3:prefix is missing or empty",
        ALLOW_ALL + ",'Condition':{'StringLike':{'s3:prefix':'a?/*'}} | wildcard",
        ALLOW_ALL + ",'Condition':[] | Condition must be",
        ALLOW_ALL + ",'Effect':'Deny' | distinct property names",
        ALLOW_ALL + "}}{{ | not valid JSON",
        "'Effect':'deny','Action':'*','Resource':'*' | Effect=deny",
        "'Effect':'Allow','Action':'s3:PutObjectAcl','Resource':'*' | Action=s3:PutObjectAcl",
        "'Effect':'Allow','Action':[1],'Resource':'*' | Action must be a string",
        "'Effect':'Allow','Action':'*' | Resource is missing",
        "'Effect':'Allow','Action':'*','Resource':'photos/*' | Resource=photos/*",
        "'Effect':'Allow','Action':'*','Resource':'arn:aws:s3:::photos/*/a' | wildcard",
        "'Effect':'Allow','Action':'*','Resource':'arn:aws:s3:::photos/${aws:userid}/*' | variable",
        "'Effect':'Allow','Action':'*','Resource':'arn:aws:s3:::photos/\\ud800' | surrogate"
      })
  void rejectsAnElementThatIsNotEnforced(String statement, String expectedMessage) {
    assertThatThrownBy(() -> parseStatements("{" + statement + "}"))
        .hasMessageContainingAll("MalformedPolicyDocument", expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'StringEquals':{'s3:prefix':['','a/'],'s3:delimiter':'/'} | delimiter=/ | true",
        "'StringEquals':{'s3:prefix':['','a/'],'s3:delimiter':'/'} | prefix=a/ | false",
        "'StringEquals':{'s3:prefix':'a/*'} | prefix=a/b | false",
        "'StringLike':{'s3:prefix':'a/*'} | prefix=a/b | true",
        "'StringLike':{'s3:prefix':'a/*'} | prefix=A/b | false",
        "'StringLike':{'s3:prefix':'a/*'},'StringNotLike':{'s3:prefix':'a/b*'} | prefix=a/b | false",
        "'StringNotEquals':{'s3:prefix':['','a/']} | prefix=b/ | true"
      })
  void evaluatesListingConditions(String condition, String query, boolean expected) {
    SessionPolicy policy = parseStatements("{" + ALLOW_ALL + ",'Condition':{" + condition + "}}");
    S3Request listing =
        new S3Request(
            HttpMethod.GET,
            "/photos",
            false,
            "photos",
            "",
            QueryParameter.parseAll(query),
            new RequestHeaders());
    Effect effect =
        policy.evaluateAction(
            Action.LIST_BUCKET, "photos", "", key -> listing.getParameter(key.getLocalName(), ""));
    assertThat(effect == Effect.ALLOW).isEqualTo(expected);
  }

  @Test
  void expandsActionPatternsAndLetsADenialWin() {
    SessionPolicy policy =
        parseStatements(
            "{'Effect':'Deny','Action':['s3:delete*','s3:OverwriteObject'],'Resource':'*'},"
                + "{'Effect':'Allow','Action':'s3:*Object','Resource':'arn:aws:s3:::photos/a'}");
    assertThat(Action.values())
        .hasSizeLessThanOrEqualTo(Long.SIZE)
        .filteredOn(action -> policy.allowsAction(action, "photos", "a"))
        .containsExactly(Action.GET_OBJECT, Action.PUT_OBJECT);
    assertThat(policy.allowsAction(Action.GET_OBJECT, "photos", "ab")).isFalse();
  }

  @Test
  void fitsTheLargestPolicyInAToken() {
    SessionPolicy policy =
        parseStatements(
            "{"
                + ALLOW_ALL
                + ",'Condition':{'StringLike':{'s3:prefix':["
                + "'',".repeat(640)
                + "'']}}}");
    Session session = new Session("n".repeat(64), Long.MAX_VALUE, policy);
    AccessKey key = new AccessKey("a.".repeat(64), "secret", "", List.of());
    String token = new SessionTokens().issueCredentials(key, session).token();
    assertThat(SessionTokens.getParentKeyId(token)).isEqualTo(key.id());
    assertThat(SessionTokens.decodeSession(token)).isEqualTo(session);
  }

  private static SessionPolicy parseStatements(String statements) {
    return SessionPolicy.parse(("{'Statement':[" + statements + "]}").replace('\'', '"'));
  }
}
