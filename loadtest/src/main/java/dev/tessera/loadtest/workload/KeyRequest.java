package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.client.Credentials;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A request for one key of a data set, which a session of that key's user may sign. */
abstract class KeyRequest implements Request {
  final DataSet dataSet;
  final Operation operation;
  final int key;

  KeyRequest(DataSet dataSet, Operation operation, int key) {
    this.dataSet = dataSet;
    this.operation = operation;
    this.key = key;
  }

  @Override
  public final @Nullable Credentials drawSession(RandomGenerator random) {
    return dataSet.drawSession(key, random);
  }

  @Override
  public final Operation getOperation() {
    return operation;
  }

  @Override
  public String getName() {
    return dataSet.catalog.formatName(key);
  }
}
