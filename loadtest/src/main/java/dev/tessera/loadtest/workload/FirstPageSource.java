package dev.tessera.loadtest.workload;

import java.util.random.RandomGenerator;

/** Lists the first page of uniformly drawn prefixes, with or without their final slash. */
public record FirstPageSource(
    DataSet dataSet, int pageSize, boolean omitsFinalSlash, RandomGenerator random)
    implements RequestSource {
  @Override
  public Request createRequest() {
    int key = dataSet.drawUniformKey(random);
    return new ListRequest(
        dataSet, key - key % dataSet.catalog.getKeysPerPrefix(), pageSize, omitsFinalSlash);
  }
}
