package dev.tessera.protocol.cluster;

/**
 * An entry of the audit log.
 *
 * @param sequence counts the records of all categories from 1, in commit order
 * @param timeMillis the coordinator leader's wall clock
 */
public record AuditRecord(long sequence, long timeMillis, AuditEvent event) {}
