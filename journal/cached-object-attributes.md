# A browser kept the attributes of an overwritten object

## Symptom
A model that tested the clients called GetObjectAttributes from a page in Chromium, overwrote the object, and called it again. It got the old entity
tag from the browser's cache, for 3 of 3 keys.

## Cause
The response has `Last-Modified` and had no `Cache-Control`. The [fix for GET and HEAD](browser-heuristic-caching.md) had missed this third user of
that header; there is no fourth.

## Fix
The response has `Cache-Control: no-store`. With `no-cache`, a 304 would reuse the body of a call that asked for other attributes, because those are
named in headers.

## Test
`RequestHeaderTest.forbidsCachingTheAttributesOfAnObject`.

## Cost
None.
