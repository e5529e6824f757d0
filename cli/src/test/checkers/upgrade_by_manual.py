#!/usr/bin/env python3
"""Upgrades a loaded three-machine cluster between two packaged releases, by docs/operations.md.

Usage, as root, with boto3 and haproxy installed:
    upgrade_by_manual.py OLD.tar.gz NEW.tar.gz [--full-stop] [--rollback] [--replace-disks] [--aot] [--log-directory DIR]

Create each archive with `bin/release` in a clone of its commit. The script enters a new network namespace, in which
the machines are 10.0.0.1 to 10.0.0.3, each with its own installation and the manual's configuration, behind its HAProxy.

  default          OLD is the previous release. Upgrades one machine at a time under load; the second stops by SIGKILL. About 5 minutes.
  --full-stop      OLD is 4826e5d, which has no versioning. All nodes stop by SIGKILL under load. About 4 minutes.
  --rollback       Before finalizing, returns every machine to OLD and upgrades it again.
  --replace-disks  Empties the disks of one new and one old machine while the releases are mixed.
  --aot            Runs bin/create-aot-caches of NEW, which adds about 2 minutes.

An exact model covers objects, versions, delete markers, tags, metadata, retention, legal holds and open uploads. Bucket
settings, access keys and modification times must stay equal. All are read before the upgrade, before and after
`upgrade finalize`, without each storage node in turn, and after a final SIGKILL of all nodes.
Exit status: 0 without a violation, 1 with one, 2 if the script itself failed.
"""
import argparse
import collections
import copy
import hashlib
import os
import random
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

from harness import NODE_ENVIRONMENT, create_haproxy_config, enter_namespaces, fetch_url, run_script, wait_until

MACHINES = (1, 2, 3)
ROLE_PORTS = {"coordinator": 7100, "storage": 7200, "witness": 7300, "gateway": 7400}
HEAP_SIZES = {"coordinator": "256m", "storage": "768m", "witness": "512m", "gateway": "512m"}
BALANCER_ADDRESS = "10.0.0.10:8080"
FULL_PART = os.urandom(5 << 20)
UNKNOWN_ID = "?"  # The model's ID of a version or upload whose response was lost.
START_TIME = time.monotonic()
violations = []


def log_message(*values):
    print("[%5.1f]" % (time.monotonic() - START_TIME), *values, flush=True)


def report_violation(*values):
    violations.append(values)
    if len(violations) <= 20:
        log_message("VIOLATION", *values)


def compute_digest(body):
    return hashlib.md5(body).hexdigest()


def read_validating_date(client, target, first_date):
    """Returns the first Last-Modified that validates the object. After a date conflict, an earlier one precedes it (docs/s3-compatibility.md)."""
    dates = [first_date]

    def is_validated():
        try:
            dates.append(client.head_object(IfModifiedSince=dates[-1], **target)["LastModified"])
            return False
        except ClientError as error:
            if error.response["ResponseMetadata"]["HTTPStatusCode"] != 304:
                raise
            return True

    wait_until(is_validated, 5, "304 for the Last-Modified of %s" % target)
    if len(dates) > 1:
        assert target.get("VersionId", "null") == "null", "A read of a version ID returned dates=%s" % dates
        assert dates == sorted(dates), "Last-Modified decreased: dates=%s" % dates
        log_message(target, "was not validated by first_date=%s, but by date=%s" % (first_date, dates[-1]))
    return dates[-1]


def truncate_listing_dates(state):
    """Returns a result of read_state as the old release shows it, whose version listings have no milliseconds."""
    return *state[:3], {version_id: date.replace(microsecond=0) for version_id, date in state[3].items()}


def add_machine_addresses():
    for host_number in range(1, 11):
        subprocess.run(["ip", "address", "add", "10.0.0.%d/32" % host_number, "dev", "lo"], check=True)


class Deployment:
    """The manual's machines. MACHINE/opt, MACHINE/etc and MACHINE/var stand for /opt, /etc/tessera and /var/lib/tessera."""

    def __init__(self):
        self.root = tempfile.mkdtemp(prefix="tessera-deployment-")
        self.processes = {}
        self.access_key = None

    def get_path(self, machine, *parts):
        return os.path.join(self.root, str(machine), *parts)

    def install_release(self, machine, archive):
        """Unpacks archive unless it is installed, and points the link opt/tessera at it."""
        release_directory = self.get_path(machine, "opt", os.path.basename(archive).removesuffix(".tar.gz"))
        if not os.path.isdir(release_directory):
            os.makedirs(self.get_path(machine, "opt"), exist_ok=True)
            subprocess.run(["tar", "-xzf", archive, "-C", self.get_path(machine, "opt")], check=True)
        subprocess.run(["ln", "-sfn", release_directory, self.get_path(machine, "opt", "tessera")], check=True)

    def configure_machine(self, machine):
        os.makedirs(self.get_path(machine, "etc"))
        credentials_path = self.get_path(1, "etc", "cluster.pem")
        if machine == 1:
            subprocess.run([self.get_path(1, "opt/tessera/bin/tessera"), "credentials", "create", credentials_path], check=True, capture_output=True)
        else:
            shutil.copy(credentials_path, self.get_path(machine, "etc"))
        for role, port in ROLE_PORTS.items():
            lines = ['listen = "10.0.0.%d:%d"' % (machine, port), 'metrics-listen = "10.0.0.%d:%d"' % (machine, port + 1),
                     'coordinators = ["10.0.0.1:7100", "10.0.0.2:7100", "10.0.0.3:7100"]', 'credentials = "cluster.pem"']
            if role in ("coordinator", "storage"):
                lines.append('data-dir = "%s"' % self.get_path(machine, "var", role))
            if role == "storage":
                lines.append('orphan-interval = "10s"')  # A blob that a release wrongly takes for an orphan is then lost within the run.
            if role == "storage" and machine != 3:
                lines.append('snapshot-interval = "7s"')  # Two nodes then start from a snapshot of OLD, and one from its log.
            if role == "gateway":
                lines.append('s3-listen = "10.0.0.%d:9000"' % machine)
            with open(self.get_path(machine, "etc", role + ".toml"), "w") as file:
                file.write("\n".join(lines) + "\n")

    def start_balancer(self):
        config_path = os.path.join(self.root, "haproxy.cfg")
        with open(config_path, "w") as file:
            file.write(create_haproxy_config(BALANCER_ADDRESS, [("gateway-%d" % machine, "10.0.0.%d:9000" % machine, 7401) for machine in MACHINES]))
        self.processes[0, "haproxy"] = subprocess.Popen(["haproxy", "-db", "-f", config_path], stderr=subprocess.DEVNULL)

    def start_nodes(self, machines, roles=ROLE_PORTS):
        for machine in machines:
            for role in roles:
                command = [self.get_path(machine, "opt/tessera/bin/tessera"), role, "--config", self.get_path(machine, "etc", role + ".toml")]
                environment = dict(NODE_ENVIRONMENT, TESSERA_JAVA_OPTS="-XX:ActiveProcessorCount=2 -Xmx" + HEAP_SIZES[role])
                with open(self.get_path(machine, role + ".log"), "ab") as log_file:
                    self.processes[machine, role] = subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)

    def stop_nodes(self, machines, roles=ROLE_PORTS, signal_number=signal.SIGTERM):
        self.check_processes()
        processes = [self.processes.pop((machine, role)) for machine in machines for role in roles if (machine, role) in self.processes]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait(60)  # TimeoutStopSec of the systemd unit

    def check_processes(self):
        for node, process in list(self.processes.items()):
            if process.poll() is not None:
                report_violation("node=%s exited by itself with exit_status=%d" % (node, process.returncode))
                del self.processes[node]

    def run_command(self, machine, *arguments, is_quiet=False):
        """Runs the release that is installed on machine. Returns the exit status and the output."""
        environment = dict(NODE_ENVIRONMENT, TESSERA_CONFIG=self.get_path(machine, "etc", "coordinator.toml"))
        result = subprocess.run([self.get_path(machine, "opt/tessera/bin/tessera"), *arguments], env=environment, text=True,
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=300)
        if not is_quiet:
            log_message("machine %d $ tessera" % machine, *arguments, "-> exit_status=%d\n" % result.returncode + result.stdout.strip()[-3000:])
        return result.returncode, result.stdout

    def is_ready(self, machine, role):
        return fetch_url("http://10.0.0.%d:%d/health/ready" % (machine, ROLE_PORTS[role] + 1)) is not None

    def wait_until_healthy(self, machine, timeout_seconds=150):
        """The manual's `until` loop."""
        def is_healthy():
            return self.is_ready(machine, "storage") and self.is_ready(machine, "gateway") and self.run_command(machine, "status", is_quiet=True)[0] == 0

        try:
            wait_until(is_healthy, timeout_seconds, "healthy machine=%d" % machine)
        except TimeoutError:
            self.run_command(machine, "status")
            self.check_processes()
            raise
        log_message("healthy on machine", machine)

    def create_access_key(self, name, *arguments):
        output = self.run_command(1, "key", "create", name, *arguments, is_quiet=True)[1]
        return tuple(re.search(variable + r"=(\S+)", output)[1] for variable in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"))

    def create_client(self, machine=None, access_key=None):
        """Returns a client without retries, for the gateway of machine or else the balancer."""
        key_id, secret = access_key or self.access_key
        return boto3.session.Session().client(
            "s3", endpoint_url="http://10.0.0.%d:9000" % machine if machine else "http://" + BALANCER_ADDRESS, region_name="us-east-1",
            aws_access_key_id=key_id, aws_secret_access_key=secret,
            config=Config(signature_version="s3v4", retries={"total_max_attempts": 1}, connect_timeout=2, read_timeout=30, max_pool_connections=16))

    def close(self, log_directory):
        for process in self.processes.values():
            process.kill()
            process.wait()
        if log_directory:
            os.makedirs(log_directory, exist_ok=True)
            for machine in os.listdir(self.root):
                for role in ROLE_PORTS:
                    if os.path.exists(self.get_path(machine, role + ".log")):
                        shutil.copy(self.get_path(machine, role + ".log"), os.path.join(log_directory, "%s-%s.log" % (role, machine)))
        shutil.rmtree(self.root, ignore_errors=True)


class KeyModel:
    """The expected state of one key. Each operation changes the model before it sends its request."""

    def __init__(self, bucket, key):
        self.target = {"Bucket": bucket, "Key": key}
        self.is_plain = bucket.startswith("plain")
        self.retention_mode = bucket.upper() if bucket in ("governance", "compliance") else None
        self.versions = []  # Newest first; a delete marker has digest=None.
        self.uploads = {}  # The bodies of the parts, by upload ID.
        self.write_count = 0  # A delete marker that replaces the null one differs only in its date.

    def get_current(self):
        return self.versions[0] if self.versions and self.versions[0]["digest"] else None

    def add_version(self, is_versioned, digest, metadata, send_request):
        self.write_count += 1
        if not is_versioned:
            self.versions = [version for version in self.versions if version["id"] != "null"]
        if digest or not self.is_plain:
            self.versions.insert(0, dict(id=UNKNOWN_ID if is_versioned else "null", digest=digest, metadata=metadata, tag="",
                                         has_hold=False, mode=self.retention_mode if digest else None))
        response = send_request()
        if is_versioned:
            self.versions[0]["id"] = response["VersionId"]

    def run_operation(self, client, operation, is_versioned):
        """Runs operation if the state permits it, and otherwise a GET. Returns the name of the one that ran."""
        current, token, has_capacity = self.get_current(), os.urandom(4).hex(), len(self.versions) < 5
        if operation == "put" and has_capacity:
            body = os.urandom(random.choice([0, 10, 3000, 30_000, 300_000]))
            self.add_version(is_versioned, compute_digest(body), token, lambda: client.put_object(Body=body, Metadata={"m": token}, **self.target))
        elif operation == "delete" and has_capacity:
            self.add_version(is_versioned, None, "", lambda: client.delete_object(**self.target))
        elif operation == "self-copy" and current and has_capacity:
            self.add_version(is_versioned, current["digest"], token, lambda: client.copy_object(
                CopySource=dict(self.target), Metadata={"m": token}, MetadataDirective="REPLACE", TaggingDirective="REPLACE", **self.target))
        elif operation == "tag" and current:
            current["tag"] = token
            client.put_object_tagging(Tagging={"TagSet": [{"Key": "t", "Value": token}]}, **self.target)
        elif operation == "hold" and current and self.retention_mode:
            current["has_hold"] = not current["has_hold"]
            client.put_object_legal_hold(LegalHold={"Status": "ON" if current["has_hold"] else "OFF"}, **self.target)
        elif operation == "upload":
            self.advance_upload(client, is_versioned)
        elif operation == "delete-version" and self.versions and not self.is_plain:
            self.delete_version(client, random.choice(self.versions))
        else:
            try:
                digest = compute_digest(client.get_object(**self.target)["Body"].read())
            except client.exceptions.NoSuchKey:
                digest = None
            assert digest == (current and current["digest"]), "GET returned digest=%s, expected=%s" % (digest, current)
            return "get"
        return operation

    def advance_upload(self, client, is_versioned):
        if not self.uploads:
            self.uploads[UNKNOWN_ID] = []
            self.uploads = {client.create_multipart_upload(**self.target)["UploadId"]: []}
            return
        (upload_id, parts), = self.uploads.items()
        if not parts or parts[-1] == FULL_PART:
            parts.append(FULL_PART if random.random() < 0.05 else os.urandom(20_000))
            client.upload_part(UploadId=upload_id, PartNumber=len(parts), Body=parts[-1], **self.target)
        elif random.random() < 0.3:
            self.uploads = {}
            client.abort_multipart_upload(UploadId=upload_id, **self.target)
        else:
            self.complete_upload(client, is_versioned)

    def complete_upload(self, client, is_versioned):
        upload_id, parts = self.uploads.popitem()
        part_list = [{"PartNumber": index + 1, "ETag": compute_digest(part)} for index, part in enumerate(parts)]
        self.add_version(is_versioned, compute_digest(b"".join(parts)), "", lambda: client.complete_multipart_upload(
            UploadId=upload_id, MultipartUpload={"Parts": part_list}, **self.target))

    def delete_version(self, client, version):
        bypass = {"BypassGovernanceRetention": True} if self.retention_mode and random.random() < 0.7 else {}
        is_locked = version["has_hold"] or version["mode"] == "COMPLIANCE" or (version["mode"] and not bypass)
        if not is_locked:
            self.versions.remove(version)
        try:
            client.delete_object(VersionId=version["id"], **bypass, **self.target)
            assert not is_locked, "DELETE removed the locked version=%s" % version
        except ClientError as error:
            if not is_locked or error.response["Error"]["Code"] != "AccessDenied":
                raise

    def read_state(self, client):
        """Returns the key's stored versions, its uploads with the digests of their parts, its timestamps, and the dates in its listing."""
        query = {"Bucket": self.target["Bucket"], "Prefix": self.target["Key"]}
        if self.is_plain:
            entries = [dict(entry, VersionId="null", IsLatest=True) for entry in client.list_objects_v2(**query).get("Contents", [])]
        else:
            page = client.list_object_versions(**query)
            entries = page.get("Versions", []) + page.get("DeleteMarkers", [])
        versions, timestamps, listing_dates = [], {}, {}
        for entry in entries:
            version = dict(id=entry["VersionId"], digest=None, metadata="", tag="", has_hold=False, mode=None, is_latest=entry["IsLatest"])
            # Only 4826e5d shows milliseconds in ListObjectsV2.
            listing_dates[entry["VersionId"]] = entry["LastModified"].replace(microsecond=0) if self.is_plain else entry["LastModified"]
            if "ETag" in entry:
                target = self.target if self.is_plain else dict(self.target, VersionId=entry["VersionId"])
                response = client.get_object(**target)
                version.update(digest=compute_digest(response["Body"].read()), metadata=response["Metadata"].get("m", ""),
                               has_hold=response.get("ObjectLockLegalHoldStatus") == "ON", mode=response.get("ObjectLockMode"))
                if response.get("TagCount"):
                    version["tag"] = client.get_object_tagging(**target)["TagSet"][0]["Value"]
                timestamps[entry["VersionId"]] = (response["ETag"], str(read_validating_date(client, target, response["LastModified"])), str(response.get("ObjectLockRetainUntilDate")))
            versions.append(version)
        uploads = {upload["UploadId"]: [part["ETag"].strip('"') for part in client.list_parts(UploadId=upload["UploadId"], **self.target).get("Parts", [])]
                   for upload in client.list_multipart_uploads(**query).get("Uploads", [])}
        return versions, uploads, timestamps, listing_dates

    def matches_state(self, versions, uploads):
        known_ids = {version["id"] for version in self.versions}
        expected_versions = [dict(version, is_latest=index == 0) for index, version in enumerate(self.versions)]
        actual_versions = [dict(version, id=version["id"] if version["id"] in known_ids else UNKNOWN_ID) for version in versions]
        expected_uploads = {upload_id: list(map(compute_digest, parts)) for upload_id, parts in self.uploads.items()}
        actual_uploads = {upload_id if upload_id in self.uploads else UNKNOWN_ID: parts for upload_id, parts in uploads.items()}
        return (sorted(expected_versions, key=lambda version: version["id"]) == sorted(actual_versions, key=lambda version: version["id"])
                and expected_uploads == actual_uploads)


class ModelLoad:
    """Each thread owns its keys. A key whose write had no definite result keeps both possible models, and is not written again."""

    OPERATIONS = "put put put get get delete tag self-copy upload upload delete-version delete-version hold".split()
    THREAD_COUNT = 4

    def __init__(self, deployment, buckets):
        self.deployment, self.buckets = deployment, buckets
        self.versioned_buckets = {bucket for bucket in buckets if not bucket.startswith("plain")}
        self.models, self.alternative_models, self.previous_states = {}, {}, {}
        self.key_prefixes = ["load"]
        self.operation_counts, self.errors = collections.Counter(), []

    def start(self):
        self.is_running = True
        self.threads = [threading.Thread(target=self.run_client, args=(index,), daemon=True) for index in range(self.THREAD_COUNT)]
        for thread in self.threads:
            thread.start()

    def stop(self):
        self.is_running = False
        for thread in self.threads:
            thread.join()
        log_message("load: success_count=%d" % sum(self.operation_counts.values()), dict(self.operation_counts), "error_count=%d" % len(self.errors), self.errors[:8])
        self.errors = []

    def run_for(self, duration_seconds):
        self.start()
        time.sleep(duration_seconds)
        self.stop()

    def run_client(self, thread_index):
        client = self.deployment.create_client()
        while self.is_running:
            time.sleep(0.01)
            item = (random.choice(self.buckets), "%s/t%d/k%02d." % (random.choice(self.key_prefixes), thread_index, random.randrange(12)))
            while item in self.alternative_models:
                item = (item[0], item[1][:-1] + "r.")
            model = copy.deepcopy(self.models.setdefault(item, KeyModel(*item)))
            try:
                self.operation_counts[model.run_operation(client, random.choice(self.OPERATIONS), item[0] in self.versioned_buckets)] += 1
            except Exception as error:
                if "finalize" in str(error):
                    self.operation_counts["refused before finalize"] += 1
                    continue
                if isinstance(error, AssertionError) or isinstance(error, ClientError) and error.response["ResponseMetadata"]["HTTPStatusCode"] < 500:
                    report_violation(item, error)
                self.errors.append((round(time.monotonic() - START_TIME), str(error)[:110]))
                self.alternative_models[item] = model
                self.previous_states.pop(item, None)
                time.sleep(0.5)
                continue
            if vars(model) != vars(self.models[item]):
                self.models[item] = model
                self.previous_states.pop(item, None)

    def complete_open_uploads(self):
        client = self.deployment.create_client()
        items = [item for item, model in self.models.items() if any(model.uploads.values()) and item not in self.alternative_models]
        for item in items:
            self.models[item].complete_upload(client, item[0] in self.versioned_buckets)
            self.previous_states.pop(item, None)
        log_message("completed upload_count=%d" % len(items))

    def verify_keys(self, label, machine):
        """Compares each key with its model, and with its state at the last verification unless it was written since."""
        client = self.deployment.create_client(machine)

        def verify_key(item):
            try:
                state = self.models[item].read_state(client)
            except Exception as error:
                report_violation(label, item, "is unreadable:", error)
                return
            if not any(model and model.matches_state(*state[:2]) for model in (self.models[item], self.alternative_models.get(item))):
                report_violation(label, item, "actual=%s" % (state[:2],), "expected=%s" % self.models[item].versions)
            elif self.previous_states.get(item, state) not in (state, truncate_listing_dates(state)):
                report_violation(label, item, "actual=%s" % (state,), "previous=%s" % (self.previous_states[item],))
            self.previous_states[item] = state

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(verify_key, list(self.models)))
        states = self.previous_states.values()
        log_message("verified %s: key_count=%d version_count=%d upload_count=%d violation_count=%d" % (
            label, len(states), sum(len(state[0]) for state in states), sum(len(state[1]) for state in states), len(violations)))


class UpgradeTest:
    def __init__(self, deployment, options):
        self.deployment, self.options = deployment, options
        buckets = ["plain-0", "plain-1", "plain-2"] if options.full_stop else ["plain-0", "versioned", "suspended", "governance", "compliance"]
        self.load = ModelLoad(deployment, buckets)

    def deploy_old_release(self):
        for machine in MACHINES:
            self.deployment.install_release(machine, self.options.old_archive)
            self.deployment.configure_machine(machine)
        self.deployment.start_nodes(MACHINES)
        self.deployment.start_balancer()
        for machine in MACHINES:
            self.deployment.wait_until_healthy(machine)
        self.deployment.access_key = self.deployment.create_access_key("admin", "--bucket", "*", "--permission", "admin")
        self.limited_key = self.deployment.create_access_key("limited", "--bucket", "plain-0", "--prefix", "old/", "--permission", "read")
        self.deleted_key = self.deployment.create_access_key("deleted", "--bucket", "*", "--permission", "admin")
        self.deployment.run_command(1, "key", "delete", "deleted", is_quiet=True)

    def write_initial_data(self):
        client = self.deployment.create_client(1)
        for bucket in self.load.buckets:
            is_locked = bucket in ("governance", "compliance")
            client.create_bucket(Bucket=bucket, **({"ObjectLockEnabledForBucket": True} if is_locked else {}))
            client.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": [{"AllowedMethods": ["GET"], "AllowedOrigins": ["http://" + bucket]}]})
            if is_locked:
                client.put_object_lock_configuration(Bucket=bucket, ObjectLockConfiguration={
                    "ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": bucket.upper(), "Days": 1}}})
            elif bucket in self.load.versioned_buckets:
                client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
                client.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": [
                    {"ID": "noncurrent", "Status": "Enabled", "Filter": {"Prefix": ""}, "NoncurrentVersionExpiration": {"NoncurrentDays": 1}}]})
        # Only the old release writes the keys under old/, so their rows and open uploads keep its format.
        self.load.key_prefixes = ["old", "load"]
        self.load.run_for(12)
        if "suspended" in self.load.buckets:
            client.put_bucket_versioning(Bucket="suspended", VersioningConfiguration={"Status": "Suspended"})
            self.load.versioned_buckets.remove("suspended")
        self.load.run_for(8)
        self.load.key_prefixes = ["load"]
        self.expected_settings = self.read_settings(1)

    def read_settings(self, machine):
        def get_result(send_request, **arguments):
            try:
                return {name: value for name, value in send_request(**arguments).items() if name != "ResponseMetadata"}
            except ClientError as error:
                return error.response["Error"]["Code"]

        client = self.deployment.create_client(machine)
        methods = ["get_bucket_cors"] + ([] if self.options.full_stop else ["get_bucket_versioning", "get_object_lock_configuration", "get_bucket_lifecycle_configuration"])
        settings = {(method, bucket): get_result(getattr(client, method), Bucket=bucket) for method in methods for bucket in self.load.buckets}
        settings["buckets"] = [(bucket["Name"], bucket["CreationDate"].replace(microsecond=0)) for bucket in client.list_buckets()["Buckets"]]
        for name, access_key in ("limited", self.limited_key), ("deleted", self.deleted_key):
            for key in "old/missing", "load/missing":
                settings[name, key] = get_result(self.deployment.create_client(machine, access_key).get_object, Bucket="plain-0", Key=key)
        return settings

    def verify_data(self, label, machine=1):
        self.load.verify_keys(label, machine)
        for name, value in self.read_settings(machine).items():
            if value != self.expected_settings[name]:
                report_violation(label, name, "actual=%s" % value, "expected=%s" % self.expected_settings[name])
        self.deployment.check_processes()

    def install_release(self, machine, archive):
        self.deployment.install_release(machine, archive)
        if self.options.aot and archive == self.options.new_archive and machine == 1:
            subprocess.run(["nice", self.deployment.get_path(machine, "opt/tessera/bin/create-aot-caches")], check=True)

    def switch_release(self, machine, archive):
        signal_number = signal.SIGKILL if machine == 2 else signal.SIGTERM
        log_message("machine", machine, "stops by", signal_number.name, "and starts", os.path.basename(archive))
        self.install_release(machine, archive)
        self.deployment.stop_nodes([machine], signal_number=signal_number)
        self.deployment.start_nodes([machine])
        self.deployment.wait_until_healthy(machine)
        time.sleep(4)

    def replace_disk(self, machine):
        log_message("machine", machine, "loses its disk")
        self.deployment.stop_nodes([machine], signal_number=signal.SIGKILL)
        shutil.rmtree(self.deployment.get_path(machine, "var"))
        self.deployment.start_nodes([machine])
        self.deployment.wait_until_healthy(machine)

    def upgrade_each_machine(self):
        self.load.start()
        for machine in MACHINES:
            self.switch_release(machine, self.options.new_archive)
            if machine != 3 and self.deployment.run_command(machine, "upgrade", "finalize")[0] == 0:
                report_violation("upgrade finalize succeeded with an old machine")
            if self.options.replace_disks and machine != 3:
                self.replace_disk(1 if machine == 1 else 3)
        self.load.stop()

    def roll_back_each_machine(self):
        self.load.start()
        for machine in MACHINES:
            self.switch_release(machine, self.options.old_archive)
        self.load.stop()

    def kill_all_nodes_under_load(self):
        self.load.start()
        time.sleep(6)
        self.deployment.stop_nodes(MACHINES, signal_number=signal.SIGKILL)
        self.load.stop()

    def start_all_nodes(self):
        self.deployment.start_nodes(MACHINES)
        for machine in MACHINES:
            self.deployment.wait_until_healthy(machine)

    def finalize_under_load(self):
        self.load.start()
        time.sleep(3)
        wait_until(lambda: self.deployment.run_command(1, "upgrade", "finalize")[0] == 0, 60, "successful upgrade finalize")
        time.sleep(10)
        self.load.stop()

    def verify_without_each_storage_node(self):
        for machine in MACHINES:
            self.deployment.stop_nodes([machine], ["storage", "gateway"], signal.SIGKILL)
            self.deployment.start_nodes([machine], ["gateway"])  # Its cache is empty.
            wait_until(lambda: self.deployment.is_ready(machine, "gateway"), 60, "ready gateway on machine=%d" % machine)
            self.verify_data("without storage node %d" % machine, machine)
            self.deployment.start_nodes([machine], ["storage"])
            self.deployment.wait_until_healthy(machine)

    def run_test(self):
        self.deploy_old_release()
        self.write_initial_data()
        self.verify_data("before the upgrade")
        if self.options.full_stop:
            self.kill_all_nodes_under_load()
            for machine in MACHINES:
                self.install_release(machine, self.options.new_archive)
            self.start_all_nodes()
            self.verify_data("after the start")
            self.load.run_for(10)
        else:
            self.upgrade_each_machine()
        if self.options.rollback:
            self.roll_back_each_machine()
            self.verify_data("after the rollback")
            self.upgrade_each_machine()
        self.verify_data("before finalize", 2)
        self.finalize_under_load()
        self.verify_data("after finalize", 3)
        self.load.complete_open_uploads()
        self.verify_without_each_storage_node()
        self.kill_all_nodes_under_load()
        self.start_all_nodes()
        self.verify_data("after SIGKILL of all nodes")
        if self.deployment.run_command(1, "bucket", "lost-objects")[0] != 0:
            report_violation("bucket lost-objects failed")


def run_upgrade():
    options = parse_options()
    enter_namespaces()
    add_machine_addresses()
    deployment = Deployment()
    try:
        UpgradeTest(deployment, options).run_test()
    except (AssertionError, TimeoutError) as error:
        report_violation(error)
    finally:
        deployment.close(options.log_directory)
    log_message("violation_count=%d" % len(violations))
    return len(violations)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("old_archive", type=os.path.abspath)
    parser.add_argument("new_archive", type=os.path.abspath)
    for flag in "--full-stop", "--rollback", "--replace-disks", "--aot":
        parser.add_argument(flag, action="store_true")
    parser.add_argument("--log-directory", help="receives the logs of the nodes")
    options = parser.parse_args()
    if options.full_stop and (options.rollback or options.replace_disks):
        parser.error("--full-stop excludes --rollback and --replace-disks")
    return options


if __name__ == "__main__":
    run_script(run_upgrade)
