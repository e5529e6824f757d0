package dev.tessera.gateway.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.tessera.protocol.cluster.Action;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Policies are written with single quotes here. */
class BucketPolicyParserTest {
  private static final String OBJECTS = "'Resource':'arn:aws:s3:::photos/*'";
  private static final String ALLOW = "'Effect':'Allow','Principal':'*',";
  private static final String DENY = "'Effect':'Deny','Principal':'*',";
  private static final String DENY_READS = DENY + "'Action':'s3:GetObject'," + OBJECTS;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        ALLOW + "'Action':'s3:Get*'," + OBJECTS + " | only Action",
        ALLOW + "'Action':['s3:GetObject','s3:PutObject']," + OBJECTS + " | only Action",
        ALLOW + "'Action':'s3:ListBucket','Resource':'arn:aws:s3:::photos' | only Action",
        ALLOW
            + "'Action':'s3:GetObject',"
            + OBJECTS
            + ",'Condition':{'StringNotEquals':{'aws:userid':'a'}} | cannot test aws:userid",
        "'Effect':'Deny','Action':'*'," + OBJECTS + " | Principal is missing",
        "'Effect':'Deny','Principal':{'AWS':['*','alice']},'Action':'*',"
            + OBJECTS
            + " | must be *",
        "'Effect':'Deny','Principal':{'Service':'*'},'Action':'*',"
            + OBJECTS
            + " | element=Service",
        "'Effect':'Deny','NotPrincipal':'*','Action':'*'," + OBJECTS + " | element=NotPrincipal",
        DENY + "'Action':'*','Resource':'*' | each Resource",
        DENY + "'Action':'*','Resource':'arn:aws:s3:::photos2/*' | each Resource",
        DENY + "'Action':'s3:GetObject','Resource':'arn:aws:s3:::photos' | applies to no Resource",
        DENY + "'Action':['s3:GetObject','s3:ListBucket']," + OBJECTS + " | Action=s3:ListBucket",
        DENY_READS + ",'Condition':{'IpAddress':{'aws:SourceIp':'10.0.0.0/8'}} | element=IpAddress",
        DENY_READS + ",'Condition':{'StringEquals':{'aws:username':'a'}} | element=aws:username",
        DENY_READS + ",'Condition':{'NullIfExists':{'aws:Referer':true}} | element=NullIfExists",
        DENY_READS + ",'Condition':{'Bool':{'aws:userid':true}} | cannot test",
        DENY_READS + ",'Condition':{'Bool':{'aws:SecureTransport':'no'}} | true or false"
      })
  void rejectsWhatIsNotEnforced(String statement, String expectedMessage) {
    assertThatThrownBy(() -> parseStatement(statement))
        .hasMessageContainingAll("MalformedPolicy", expectedMessage);
  }

  /** Compares random conditions with IAM's rules, which this test states once more. */
  @Test
  void evaluatesRandomConditions() {
    SplittableRandom random = new SplittableRandom(39);
    List<String> texts = List.of("", "a", "ab", "b", "a*");
    for (int iteration = 0; iteration < 5_000; iteration++) {
      boolean isNegated = random.nextBoolean();
      boolean isLike = random.nextBoolean();
      boolean ifExists = random.nextBoolean();
      String pattern = texts.get(random.nextInt(texts.size()));
      String value = random.nextInt(4) == 0 ? null : texts.get(random.nextInt(texts.size()));
      String operator =
          "String"
              + (isNegated ? "Not" : "")
              + (isLike ? "Like" : "Equals")
              + (ifExists ? "IfExists" : "");
      boolean matches =
          value != null
              && (isLike ? value.matches(pattern.replace("*", ".*")) : value.equals(pattern));
      assertThat(isDenied("'%s':{'aws:referer':'%s'}".formatted(operator, pattern), _ -> value))
          .as("%s pattern=%s value=%s", operator, pattern, value)
          .isEqualTo((value == null && ifExists) || matches != isNegated);
    }
  }

  @Test
  void testsTheEncryptionOfAnUploadOnlyAtItsCreation() {
    String condition = "'Null':{'s3:x-amz-server-side-encryption':'true'}";
    assertThat(isDenied(condition, RequestContext.EMPTY)).isTrue();
    assertThat(isDenied(condition, Map.of(ConditionKey.ENCRYPTION, "AES256")::get)).isFalse();
    RequestContext part =
        new RequestContext() {
          @Override
          public String findValue(ConditionKey key) {
            return null;
          }

          @Override
          public boolean continuesUpload() {
            return true;
          }
        };
    assertThat(isDenied(condition, part)).isFalse();
  }

  @Test
  void keepsItsInvariantsForMutatedDocuments() {
    byte[] document =
        formatPolicy(
                ALLOW
                    + "'Action':'s3:GetObject',"
                    + OBJECTS
                    + "},{"
                    + DENY_READS
                    + ",'Condition':{'Null':{'aws:Referer':true}}")
            .getBytes(StandardCharsets.UTF_8);
    SplittableRandom random = new SplittableRandom(40);
    for (int iteration = 0; iteration < 20_000; iteration++) {
      byte[] mutated = document.clone();
      mutated[random.nextInt(mutated.length)] = document[random.nextInt(document.length)];
      allowsOnlyReadsOfItsBucket(mutated);
    }
  }

  @FuzzTest(maxDuration = "1m")
  void allowsOnlyReadsOfItsBucket(byte[] document) {
    BucketPolicy policy;
    try {
      policy = BucketPolicy.parse(new String(document, StandardCharsets.UTF_8), "photos");
    } catch (S3Exception e) {
      assertThat(e.getError()).isEqualTo(S3Error.MALFORMED_POLICY);
      return;
    }
    assertThat(Action.values())
        .filteredOn(
            action -> policy.evaluateAction(action, "photos", "a", _ -> "a") == Effect.ALLOW)
        .isSubsetOf(Action.GET_OBJECT);
    assertThat(policy.evaluateAction(Action.GET_OBJECT, "other", "a", _ -> "a"))
        .isEqualTo(Effect.NONE);
  }

  private static boolean isDenied(String condition, RequestContext context) {
    return parseStatement(DENY_READS + ",'Condition':{" + condition + "}")
            .evaluateAction(Action.GET_OBJECT, "photos", "a", context)
        == Effect.DENY;
  }

  private static BucketPolicy parseStatement(String statement) {
    return BucketPolicy.parse(formatPolicy(statement), "photos");
  }

  private static String formatPolicy(String statement) {
    return ("{'Statement':[{" + statement + "}]}").replace('\'', '"');
  }
}
