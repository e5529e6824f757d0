"""Usage: photo_sync.py BUCKET [WORKER_PORT]

A photo service in one file: a server that holds the access key, and two devices of one user.
It needs AWS_ENDPOINT_URL and an access key with the admin permission, and creates BUCKET.
With WORKER_PORT it also runs a thumbnail worker, which needs WEBHOOK_ARN and WEBHOOK_SECRET from
`tessera webhook add thumbnails http://127.0.0.1:WORKER_PORT/`.
"""

import base64
import hmac
import json
import os
import sys
import threading
import time
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from xml.etree import ElementTree

import boto3
import urllib3
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.exceptions import ClientError

ENDPOINT = os.environ["AWS_ENDPOINT_URL"]
BUCKET = sys.argv[1]
WAIT_SECONDS = 20
MAX_SIGNATURE_AGE_SECONDS = 300
MAX_MESSAGE_BYTES = 1 << 20
HTTP = urllib3.PoolManager(
    timeout=WAIT_SECONDS + 10,
    retries=urllib3.Retry(total=8, backoff_factor=0.1, status_forcelist=[500, 503]),
)


class TokenExpiredError(Exception):
    """The changes since a token are no longer known."""


def send_request(session, method, parameters, body=b""):
    """Signs and sends a request that boto3 has no method for, and returns its XML document."""
    query = urllib.parse.urlencode(parameters, quote_via=urllib.parse.quote)
    request = AWSRequest(method, f"{ENDPOINT}/{BUCKET}?{query}", data=body)
    S3SigV4Auth(session.get_credentials(), "s3", session.region_name).add_auth(request)
    response = HTTP.request(method, request.url, body=body, headers=dict(request.headers))
    if response.status == 410:
        raise TokenExpiredError()
    if response.status >= 300:
        raise RuntimeError(f"status={response.status}: {response.data.decode()}")
    return ElementTree.fromstring(response.data) if response.data else None


class Server:
    """Runs where the access key is safe."""

    def __init__(self):
        self.session = boto3.Session()

    def create_bucket(self, default_quota_bytes):
        self.session.client("s3", endpoint_url=ENDPOINT).create_bucket(Bucket=BUCKET)
        document = f"<TenantConfiguration><Depth>2</Depth><QuotaBytes>{default_quota_bytes}</QuotaBytes></TenantConfiguration>"
        send_request(self.session, "PUT", {"tenants": ""}, document.encode())

    def enable_thumbnails(self, webhook_arn):
        """The suffix keeps the worker's own writes, which end in .thumbnail, from causing events."""
        rule = {
            "QueueArn": webhook_arn,
            "Events": ["s3:ObjectCreated:*", "s3:ObjectRemoved:*"],
            "Filter": {"Key": {"FilterRules": [{"Name": "suffix", "Value": ".jpg"}]}},
        }
        self.session.client("s3", endpoint_url=ENDPOINT).put_bucket_notification_configuration(
            Bucket=BUCKET, NotificationConfiguration={"QueueConfigurations": [rule]}
        )

    def set_quota(self, user_id, quota_bytes):
        document = f"<Quota><Bytes>{quota_bytes}</Bytes></Quota>"
        send_request(self.session, "PUT", {"quota": "", "prefix": f"u/{user_id}/"}, document.encode())

    def create_credentials(self, user_id):
        """Call it after your own login check. user_id must contain no / and no *."""
        statements = [
            {
                "Effect": "Allow",
                "Action": ["s3:GetObject", "s3:PutObject", "s3:DeleteObject", "s3:AbortMultipartUpload"],
                "Resource": f"arn:aws:s3:::{BUCKET}/u/{user_id}/*",
            },
            {
                "Effect": "Allow",
                "Action": "s3:ListBucket",
                "Resource": f"arn:aws:s3:::{BUCKET}",
                "Condition": {"StringLike": {"s3:prefix": f"u/{user_id}/*"}},
            },
        ]
        return self.session.client("sts", endpoint_url=ENDPOINT).assume_role(
            RoleArn="arn:aws:iam::000000000000:role/user",
            RoleSessionName=user_id,
            Policy=json.dumps({"Version": "2012-10-17", "Statement": statements}),
        )["Credentials"]


class Device:
    """Keeps the ETag of each of its user's objects. An app stores them and the token in one transaction."""

    def __init__(self, user_id, credentials):
        self.prefix = f"u/{user_id}/"
        self.session = boto3.Session(
            credentials["AccessKeyId"], credentials["SecretAccessKey"], credentials["SessionToken"]
        )
        self.s3 = self.session.client("s3", endpoint_url=ENDPOINT)
        self.etags = {}
        self.token = ""

    def upload_photo(self, name, content):
        """Returns False if the user's quota has no room for content."""
        try:
            self.s3.put_object(Bucket=BUCKET, Key=self.prefix + name, Body=content)
            return True
        except ClientError as error:
            if error.response["Error"]["Code"] != "QuotaExceeded":
                raise
            return False

    def apply_changes(self, wait_seconds=0):
        while True:
            parameters = {
                "changes": "",
                "prefix": self.prefix,
                "continuation-token": self.token,
                "encoding-type": "url",
                "wait": wait_seconds,
            }
            try:
                page = send_request(self.session, "GET", parameters)
            except TokenExpiredError:
                self.etags, self.token = {}, ""
                continue
            for change in page.iterfind("{*}Change"):
                key = urllib.parse.unquote(change.findtext("{*}Key"))
                if change.findtext("{*}IsDeleted") == "true":
                    self.etags.pop(key, None)
                else:
                    self.etags[key] = change.findtext("{*}ETag")
            self.token = page.findtext("{*}NextContinuationToken")
            if page.findtext("{*}IsTruncated") == "false":
                return

    def get_used_bytes(self):
        usage = send_request(self.session, "GET", {"usage": "", "prefix": self.prefix})
        return sum(int(usage.findtext("{*}" + name)) for name in ("CurrentBytes", "NoncurrentBytes", "UploadBytes"))


def has_valid_signature(secret, headers, body):
    timestamp = headers.get("webhook-timestamp", "")
    signed = f"{headers.get('webhook-id')}.{timestamp}.".encode() + body
    digest = hmac.digest(base64.b64decode(secret.removeprefix("whsec_")), signed, "sha256")
    expected = b"v1," + base64.b64encode(digest)
    signatures = headers.get("webhook-signature", "").encode().split()
    return (
        any(hmac.compare_digest(signature, expected) for signature in signatures)
        and abs(time.time() - int(timestamp)) < MAX_SIGNATURE_AGE_SECONDS
    )


def update_thumbnail(s3, key):
    """Derives the thumbnail from the photo's current state, so events may repeat and come in any order."""
    thumbnail_key = key + ".thumbnail"
    while True:
        try:
            photo = s3.get_object(Bucket=BUCKET, Key=key)
        except s3.exceptions.NoSuchKey:
            etag = None
            s3.delete_object(Bucket=BUCKET, Key=thumbnail_key)
        else:
            etag = photo["ETag"]
            thumbnail = photo["Body"].read()[:1_000]  # A real worker scales the image.
            try:
                s3.put_object(Bucket=BUCKET, Key=thumbnail_key, Body=thumbnail)
            except ClientError as error:
                # A failure would make the cluster repeat the whole message until the user has room.
                if error.response["Error"]["Code"] != "QuotaExceeded":
                    raise
        # If the photo has changed meanwhile, this write may have replaced another worker's newer one.
        if etag == find_etag(s3, key):
            return


def find_etag(s3, key):
    try:
        return s3.head_object(Bucket=BUCKET, Key=key)["ETag"]
    except ClientError as error:
        if error.response["Error"]["Code"] != "404":
            raise
        return None


def start_thumbnail_worker(port, secret):
    s3 = boto3.Session().client("s3", endpoint_url=ENDPOINT)

    class EventHandler(BaseHTTPRequestHandler):
        def do_POST(self):
            length = int(self.headers.get("Content-Length", 0))
            body = self.rfile.read(length) if 0 < length <= MAX_MESSAGE_BYTES else b""
            if not has_valid_signature(secret, self.headers, body):
                self.send_error(403)
                return
            message = json.loads(body)
            if "Dropped" in message:
                print(f"List the bucket for photos without a thumbnail: {message['Dropped']}", file=sys.stderr)
            for record in message["Records"]:
                if record["s3"]["bucket"]["name"] == BUCKET:
                    update_thumbnail(s3, urllib.parse.unquote_plus(record["s3"]["object"]["key"]))
            # After an exception there is no response, and the cluster sends the message again.
            self.send_response(204)
            self.end_headers()

    worker = ThreadingHTTPServer(("127.0.0.1", port), EventHandler)
    threading.Thread(target=worker.serve_forever, daemon=True).start()


def show_thumbnails(server, phone, laptop):
    start_thumbnail_worker(int(sys.argv[2]), os.environ["WEBHOOK_SECRET"])
    server.enable_thumbnails(os.environ["WEBHOOK_ARN"])
    thumbnail_key = "u/alice/lake & sky.jpg.thumbnail"

    assert phone.upload_photo("lake & sky.jpg", os.urandom(100_000))
    while thumbnail_key not in laptop.etags:
        laptop.apply_changes(WAIT_SECONDS)

    phone.s3.delete_object(Bucket=BUCKET, Key="u/alice/lake & sky.jpg")
    while thumbnail_key in laptop.etags:
        laptop.apply_changes(WAIT_SECONDS)
    print("The worker has created and deleted a thumbnail")


def main():
    server = Server()
    server.create_bucket(default_quota_bytes=1_000_000)
    phone, laptop = (Device("alice", server.create_credentials("alice")) for _ in range(2))

    assert phone.upload_photo("beach day.jpg", os.urandom(600_000))
    laptop.apply_changes()
    assert list(laptop.etags) == ["u/alice/beach day.jpg"]

    assert not phone.upload_photo("hike.jpg", os.urandom(600_000))
    server.set_quota("alice", 2_000_000)

    waiting = threading.Thread(target=laptop.apply_changes, args=[WAIT_SECONDS])
    waiting.start()
    time.sleep(1)
    assert phone.upload_photo("hike.jpg", os.urandom(600_000))
    waiting.join()
    assert "u/alice/hike.jpg" in laptop.etags

    phone.s3.delete_object(Bucket=BUCKET, Key="u/alice/beach day.jpg")
    laptop.apply_changes()
    assert list(laptop.etags) == ["u/alice/hike.jpg"]
    print(f"The laptop has {list(laptop.etags)}, which use {laptop.get_used_bytes()} bytes")

    if len(sys.argv) > 2:
        show_thumbnails(server, phone, laptop)


if __name__ == "__main__":
    main()
