# bench accepted a listing with a wrong end tag

Found by a model that tested `bench` behind a proxy that damaged responses.

With `</Key>` replaced by `</Kez>`, or without the root's end tag, a run exited with 0, although an XML parser rejects such a listing. `ListCursor` read the start tags, and only the end tag of each entry.

All three kinds of listing now check in one more pass that the tags nest under one root, and report `INVALID_RESPONSE` otherwise. This is no full XML validation: attributes and entities are not checked.

The tests are `BenchTest.reportsPlantedDefect` and `reportsPlantedDefectOfVersions`, with `LIST_WRONG_END_TAG` and `LIST_WITHOUT_ROOT_END_TAG`. The generator's additional CPU time was not measured.
