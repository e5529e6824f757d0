package dev.tessera.gateway.metadata;

import dev.tessera.protocol.metadata.ObjectPage;

/** Receives the outcome of {@link MetadataClient#startListing}. */
public interface ListingListener extends Requester {
  void onListingCompleted(ObjectPage page);

  void onListingFailed(RuntimeException failure);
}
