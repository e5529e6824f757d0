# A repeated backup passed its checks with old bytes

## Symptom
A model that tested the clients copied a key that rclone skips by hand, as the manual said, overwrote it with other bytes of the same size, and
repeated the backup. Every command exited with 0.

## Cause
[The recipe](migration-recipe.md) compared only the names and sizes of those keys. rclone also took two keys that differ in their Unicode
normalization for one.

## Fix
rclone gets `--no-unicode-normalization`, and writes down the keys that it has checked. The bytes of every other key are compared with the AWS CLI, so
the recipe needs no list of what a version of rclone skips.

## Test
`MigrationIT` runs the commands of the manual.

## Cost
The recipe needs `jq`, and starts two programs for each key that rclone skips.
