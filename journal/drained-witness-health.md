# A drained witness kept the cluster healthy

Found by a model that read the status command, and shown in a test, not on separate processes.

No group uses a decommissioned witness, but `status` counted it while its process ran. It now reports a cluster without another witness as degraded.

`DiagnosisTest.isDegradedIfTheOnlyWitnessIsDrained` shows it. The fix has no cost. The alert `TesseraNoWitness` still counts processes, so it fires once the drained one stops.
