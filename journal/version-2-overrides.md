# The holder of a Version 2 URL can split a response override (partly fixed)

## Symptom
A model that tested the request guards signed a URL whose `response-content-disposition` ended in `&response-content-type=image/png`, decoded that
`%26`, and got the second override.

## Cause
Version 2 signs the decoded parameters joined by `&`. The altered URL is, byte for byte, the URL that the same key signs for two overrides.

## Fix
A split inside a quoted string is refused, because it leaves an unpaired quote in two overrides. It had let a holder cut the application's suffix off
`filename="a.exe&response-expires=.pdf"`. A URL with one unpaired quote still works, since applications often do not escape a file name.

For text that the application does not quote and escape, no fix is possible on the server: it must accept both URLs or neither. Refusing both would break downloads that set a file name and a type with boto3,
whose default is Version 2. The split already cannot select a sub-resource, a version or an active content type, and it needs an application that
signs an attacker's text. Version 4 is not affected.

## Test
`LegacySignatureTest.rejectsAnOverrideThatWasSplitOffAQuotedFileName`. For an unquoted name, `rejectsAnOverrideThatWasSplitOffAFileName` is expected to fail.
