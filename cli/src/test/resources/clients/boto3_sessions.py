"""Usage: boto3_sessions.py ENDPOINT BUCKET

Gives two users temporary credentials, and checks that each reaches only their own prefix.
"""

import json
import sys

import boto3
import urllib3
from botocore.config import Config
from botocore.exceptions import ClientError

endpoint, bucket = sys.argv[1:3]
http = urllib3.PoolManager()


def create_client(user, signature_version):
    policy = {
        "Version": "2012-10-17",
        "Statement": [
            {
                "Effect": "Allow",
                "Action": ["s3:GetObject", "s3:PutObject", "s3:DeleteObject"],
                "Resource": f"arn:aws:s3:::{bucket}/{user}/*",
            },
            {
                "Effect": "Allow",
                "Action": "s3:ListBucket",
                "Resource": f"arn:aws:s3:::{bucket}",
                "Condition": {"StringLike": {"s3:prefix": f"{user}/*"}},
            },
        ],
    }
    credentials = boto3.client("sts", endpoint_url=endpoint).assume_role(
        RoleArn="arn:aws:iam::000000000000:role/user", RoleSessionName=user, Policy=json.dumps(policy)
    )["Credentials"]
    return boto3.client(
        "s3",
        endpoint_url=endpoint,
        aws_access_key_id=credentials["AccessKeyId"],
        aws_secret_access_key=credentials["SecretAccessKey"],
        aws_session_token=credentials["SessionToken"],
        config=Config(signature_version=signature_version),
    )


def get_status(call, **parameters):
    try:
        return call(Bucket=bucket, **parameters)["ResponseMetadata"]["HTTPStatusCode"]
    except ClientError as error:
        return error.response["ResponseMetadata"]["HTTPStatusCode"]


def get_statuses(s3, prefix):
    key = prefix + "photo"
    form = s3.generate_presigned_post(bucket, prefix + "form")
    url = s3.generate_presigned_url("get_object", {"Bucket": bucket, "Key": key})
    return {
        "put": get_status(s3.put_object, Key=key, Body=b"content"),
        "get": get_status(s3.get_object, Key=key),
        "list": get_status(s3.list_objects_v2, Prefix=prefix),
        "copy": get_status(s3.copy_object, Key="alice/copy", CopySource={"Bucket": bucket, "Key": key}),
        "url": http.request("GET", url).status,
        "form": http.request("POST", form["url"], fields={**form["fields"], "file": ("a", b"a")}).status,
    }


boto3.client("s3", endpoint_url=endpoint).create_bucket(Bucket=bucket)
bob = create_client("bob", None)
bob.put_object(Bucket=bucket, Key="bob/photo", Body=b"private")
for signature_version in (None, "s3v4"):  # By default, URLs and forms have Version 2 signatures.
    alice = create_client("alice", signature_version)
    own, other = get_statuses(alice, "alice/"), get_statuses(alice, "bob/")
    assert set(own.values()) == {200, 204}, own
    assert set(other.values()) == {403}, other
    assert get_status(alice.list_objects_v2) == 403
    result = alice.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "alice/photo"}, {"Key": "bob/photo"}]})
    assert [error["Key"] for error in result["Errors"]] == ["bob/photo"], result
assert bob.get_object(Bucket=bucket, Key="bob/photo")["Body"].read() == b"private"
