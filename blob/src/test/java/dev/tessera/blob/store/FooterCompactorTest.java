package dev.tessera.blob.store;

import dev.tessera.rpc.WireVersions;

/** The same tests, with the segments that a node writes from wire version 4. */
class FooterCompactorTest extends CompactorTest {
  @Override
  int getInitialWireVersion() {
    return WireVersions.VERSION_4;
  }
}
