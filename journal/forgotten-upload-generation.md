# After all blob indexes were rebuilt, every blob PUT got 503

**Found by** a model that tested the operator's tools, on dfb80b8e. f76dcc0 has it too.

**Symptom.** The indexes of all three storage nodes were damaged, and rebuilt at the next start. 8 of 8 PUTs of 100 kB then got `503 GENERATION_FENCED`, while `status` was healthy.

**Cause.** Only the indexes stored the upload generation, so it started again at 0. The metadata groups kept their fence, and each orphan round raises the generation by only one.

**Fix.** Every 2 s, each blob node reads the fences of a random metadata node's groups, and raises its generation to them. That also covers restored and replaced nodes.
The generations in the segments would not do, because the fence of an idle cluster passes them.

**Test.** `BlobCollectionTest.writesAboveAFenceThatEveryIndexHasForgotten` fails without the fix. On real processes, 0 of 8 PUTs fail.

**Cost.** One call per node, and one scan of a single key for each of the called node's groups, every 2 s.
