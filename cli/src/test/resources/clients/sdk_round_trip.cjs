// Usage: node sdk_round_trip.cjs ENDPOINT BUCKET SOURCE_DIRECTORY OUTPUT_DIRECTORY
// Streams every file to the bucket and back with the default settings of the AWS SDK for JavaScript.
const fs = require("node:fs");
const path = require("node:path");
const { pipeline } = require("node:stream/promises");
const { S3, paginateListObjectsV2 } = require("@aws-sdk/client-s3");

async function runRoundTrip(endpoint, Bucket, sourceDirectory, outputDirectory) {
  const client = new S3({ endpoint });
  await client.createBucket({ Bucket });
  for (const Key of fs.readdirSync(sourceDirectory, { recursive: true })) {
    const file = path.join(sourceDirectory, Key);
    if (fs.statSync(file).isFile()) {
      await client.putObject({ Bucket, Key, Body: fs.createReadStream(file) });
    }
  }
  for await (const page of paginateListObjectsV2({ client, pageSize: 7 }, { Bucket })) {
    for (const { Key } of page.Contents) {
      const file = path.join(outputDirectory, Key);
      fs.mkdirSync(path.dirname(file), { recursive: true });
      await pipeline((await client.getObject({ Bucket, Key })).Body, fs.createWriteStream(file));
    }
  }
}

runRoundTrip(...process.argv.slice(2));
