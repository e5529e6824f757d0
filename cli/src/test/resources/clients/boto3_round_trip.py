"""Usage: boto3_round_trip.py ENDPOINT BUCKET SOURCE_DIRECTORY OUTPUT_DIRECTORY

Uploads and copies every file with default settings, and downloads the copies by presigned URL.
"""

import pathlib
import sys
import urllib.request

import boto3

endpoint, bucket = sys.argv[1:3]
source_directory, output_directory = map(pathlib.Path, sys.argv[3:5])
s3 = boto3.client("s3", endpoint_url=endpoint)
s3.create_bucket(Bucket=bucket)
for path in filter(pathlib.Path.is_file, source_directory.rglob("*")):
    key = str(path.relative_to(source_directory))
    s3.upload_file(str(path), bucket, "original/" + key)
    s3.copy({"Bucket": bucket, "Key": "original/" + key}, bucket, "copy/" + key)
for page in s3.get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix="copy/", MaxKeys=7):
    for entry in page["Contents"]:
        url = s3.generate_presigned_url("get_object", {"Bucket": bucket, "Key": entry["Key"]})
        path = output_directory / entry["Key"].removeprefix("copy/")
        path.parent.mkdir(parents=True, exist_ok=True)
        with urllib.request.urlopen(url) as response:
            path.write_bytes(response.read())
