package dev.tessera.loadtest.workload;

/** Groups operations by how likely they are to wait for a disk, from the most to the least. */
public enum RequestClass {
  WRITE,
  CONTENT_READ,
  METADATA_READ
}
