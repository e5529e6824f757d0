# chaos passed a build without epoch confirmation

## Symptom
The model that wrote `chaos` [removed that rule](chaos.md#can-it-fail), and every verdict stayed at PASS.

## Cause
Only a gateway that still asks the old witness, while other gateways write in a new epoch, can get a stale answer. Every fault paused or isolated single nodes, so none caused that.

## Fix
The fault `cut-off-witness-and-gateway` isolates the two together. It needs `bin/chaos-isolated`, and is among its default faults.

## Test
Three injections of 5 s at 500 requests/s gave 243, 169 and 205 violations on a build whose witness and gateway skip the confirmation, and none on the real build.
That comparison needs a patched build and a network namespace, so it is not in the test suite, where the simulation has the mutant.
