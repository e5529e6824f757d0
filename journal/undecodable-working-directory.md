# Without a UTF-8 locale, a cluster started in another directory

## Symptom
A model that tested the operator's tools ran `cluster start` in `josé/` without a locale. It exited with 0, and had created an empty cluster in
`jos??/data`.

## Cause
The [check of arguments](undecodable-arguments.md) missed the two other texts that the JVM decodes: the working directory and the environment.

## Fix
A command exits with 2 if a `TESSERA_` variable cannot be decoded, or if the working directory cannot and one of its paths is relative.

## Test
`SettingsTest.rejectsVariableThatTheLocaleCouldNotDecode` and `rejectsOnlyRelativePathsInAnUndecodableWorkingDirectory`.

## Cost
None.
