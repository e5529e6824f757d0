"""The clients of `run_history.py --features`: change listings, quotas, encryption, bucket policies and shedding.

The buckets of history_load get tenants and SSE-S3, so all of its clients use those too. A device's state is recorded as a
listing. The other scenarios own their keys, and record each comparison with their model (op "expect").
"""
import asyncio, base64, collections, hashlib, itertools, json, os, re, subprocess, threading, time
from harness import LAUNCHER, Connection
from history_load import KEYS, Client, SharedState, find_text

ENCRYPTED_BUCKETS = ("plain", "versioned", "locked")
NODE_FLAGS = ["--node-flag=gateway:--trust-tls-proxy"]
QUOTA_BYTES = 60_000
POLICY_BOUND_SECONDS = 10
BURST_CLIENT_COUNT = 400


def is_final(record):
    return 0 < record["status"] < 500


def find_elements(name, response):
    return re.findall(f"<{name}>.*?</{name}>", response.body.decode(), re.S)


def parse_usage(text):
    return [int(find_text(name, text)) for name in ("ObjectCount", "CurrentBytes", "NoncurrentBytes")]


def create_key_headers(key, prefix="x-amz-"):
    prefix += "server-side-encryption-customer-"
    return {"x-forwarded-proto": "https", prefix + "algorithm": "AES256", prefix + "key": base64.b64encode(key).decode(),
            prefix + "key-md5": base64.b64encode(hashlib.md5(key).digest()).decode()}


class FeatureClient(Client):
    async def require_status(self, *arguments, **options):
        """Repeats `expect_status` until it has a final response, which fences the earlier calls if it is a success."""
        for _ in range(300):
            record = await self.expect_status(*arguments, **options)
            if is_final(record):
                return record
            await asyncio.sleep(0.2)
        raise TimeoutError(f"no final response to {arguments[:5]}")

    def compare_values(self, promise, actual, expected):
        now = time.monotonic()
        self.shared.output.write(json.dumps(dict(
            op="expect", promise=promise, bucket=None, client=self.name, start=now, end=now, status=200, expected=[200],
            **({} if actual == expected else dict(corrupt=True, actual=actual, model=expected)))) + "\n")

    async def read_pages(self, promise, bucket, query, marker_names):
        """Returns all pages of a listing. `marker_names` maps each query parameter to the element with its next value."""
        pages, query = [], dict(query)
        while not pages or find_text("IsTruncated", pages[-1].body.decode()) == "true":
            if pages:
                query.update({name: find_text(element, pages[-1].body.decode()) for name, element in marker_names.items()})
            record = await self.require_status([200], promise, bucket, None, "GET", query, parse=lambda _, response: pages.append(response))
            if record["status"] != 200:
                break
        return pages

    async def list_sizes(self, promise, bucket, prefix):
        pages = await self.read_pages(promise, bucket, {"list-type": 2, "prefix": prefix}, {"continuation-token": "NextContinuationToken"})
        return {find_text("Key", entry): int(find_text("Size", entry)) for page in pages for entry in find_elements("Contents", page)}

    async def run_device(self):
        """Applies the changes of one tenant. After a page that is not truncated, the state must equal the tenant's listing."""
        bucket, key = self.select_key()
        query, etags = {"changes": "", "prefix": key[:5]}, {}

        def parse(record, response):
            for change in find_elements("Change", response):
                etags[find_text("Key", change)] = find_text("ETag", change)
            query["continuation-token"] = find_text("NextContinuationToken", response.body.decode())
            if find_text("IsTruncated", response.body.decode()) == "false":
                record.update(op="list", via="changes", prefix=key[:5], delimiter="", after="", page_size=len(etags), truncated=False,
                              prefixes=[], entries=sorted(entry for entry in etags.items() if entry[1]))
        while not self.shared.stop.is_set():
            options = {"max-keys": self.random.choice([1, 3, 1000]), **self.random.choice([{}, {}, {"wait": 2}])}
            await self.expect_status([200], "changes", bucket, None, "GET", {**query, **options}, parse=parse)
            await asyncio.sleep(self.random.choice([0.02] * 5 + [0.3] * 4 + [4]))

    async def run_quota_races(self):
        """Races four writes against a quota, and then compares the tenant's listing and usage with their responses."""
        tenant, peers, sizes = f"d/{self.random.randrange(256):02x}{self.name}/", [self.create_peer() for _ in range(4)], {}
        await self.require_status([200, 204], "quota", "plain", None, "PUT", {"quota": "", "prefix": tenant}, None,
                                  f"<Quota><Bytes>{QUOTA_BYTES}</Bytes></Quota>".encode())
        while not self.shared.stop.is_set():
            writes = {f"{tenant}private-{number}": self.random.choice([0, 500, 9000, 14_000, 25_000])
                      for number in self.random.sample(range(8), len(peers))}
            highest_sum = sum(max(sizes.get(key, 0), writes.get(key, 0)) for key in sizes | writes)
            records = await asyncio.gather(*(
                peer.expect_status([200, 403] if highest_sum > QUOTA_BYTES and size > sizes.get(key, 0) else [200],
                                   "quota", "plain", key, "PUT", None, None, b"q" * size) if size
                else peer.expect_status([204], "quota", "plain", key, "DELETE")
                for peer, (key, size) in zip(peers, writes.items())))
            for record, (key, size) in zip(records, writes.items()):
                if not is_final(record):
                    record = await self.require_status([204], "quota", "plain", key, "DELETE")
                if record["status"] == 200:
                    sizes[key] = size
                elif record["status"] == 204:
                    sizes.pop(key, None)
            self.compare_values("quota", max(sum(sizes.values()), QUOTA_BYTES), QUOTA_BYTES)
            await self.require_status([200], "usage", "plain", None, "GET", {"usage": "", "prefix": tenant}, parse=lambda _, response:
                                      self.compare_values("usage", parse_usage(response.body.decode()), [len(sizes), sum(sizes.values()), 0]))
            self.compare_values("quota", await self.list_sizes("quota", "plain", tenant), sizes)
            await asyncio.sleep(0.15)

    async def run_data_key_renewals(self):
        """Copies shared keys onto themselves with nothing but a new data key. That must undo no concurrent write."""
        async def write(bucket, key):
            return await self.call(
                dict(op="self_copy", bucket=bucket, key=key, meta=None), "PUT", None,
                {"x-amz-copy-source": f"{bucket}/{key}", "x-amz-server-side-encryption": "AES256"},
                parse=lambda record, response: record.update(copied_etag=find_text("ETag", response.body.decode())))
        while not self.shared.stop.is_set():
            await self.write_key(write, "plain")
            await asyncio.sleep(0.1)

    async def run_customer_keys(self):
        """Changes an object's SSE-C key by a copy onto itself. Only the last key may read it."""
        while not self.shared.stop.is_set():
            key, body, customer_key = self.create_private_key(), self.create_value()[1], self.random.randbytes(32)
            await self.require_status([200], "SSE-C", "plain", key, "PUT", None, create_key_headers(customer_key), body)
            for next_key in (customer_key, self.random.randbytes(32)):
                copy = await self.expect_status([200], "SSE-C", "plain", key, "PUT", None, {
                    "x-amz-copy-source": f"plain/{key}", **create_key_headers(next_key),
                    **create_key_headers(customer_key, "x-amz-copy-source-")})
                if copy["status"] != 200:
                    break
                await self.expect_status([200], "SSE-C", "plain", key, "GET", None, create_key_headers(next_key),
                                         parse=lambda record, response: record.update(corrupt=response.body != body))
            else:
                await self.expect_status([403], "SSE-C", "plain", key, "GET", None, create_key_headers(customer_key))
                await self.expect_status([400], "SSE-C", "plain", key, "GET")
            await self.expect_status([204], "SSE-C", "plain", key, "DELETE")
            await asyncio.sleep(0.3)

    async def run_policy_changes(self):
        """Makes one key after another public. Unsigned reads at each gateway must follow a policy from 10 s after its acknowledgement."""
        acknowledgement_times, started_count = [], 0

        async def probe_gateway(reader):
            while not self.shared.stop.is_set():
                await asyncio.sleep(0.1)
                number = sum(moment + POLICY_BOUND_SECONDS < time.monotonic() for moment in acknowledgement_times) - 1
                if number > 0:
                    await reader.expect_status([403], "policy", "public", f"album-{number - 1}", "GET")
                    record = await reader.expect_status([200, 403], "policy", "public", f"album-{number}", "GET")
                    if is_final(record) and started_count == number + 1:
                        self.compare_values("policy", record["status"], 200)
        readers = [self.create_peer() for _ in self.connections]
        for reader, (route, connection) in zip(readers, self.connections):
            reader.connections, reader.timeout = [(route, Connection(None, connection.port))], 60
        probes = asyncio.gather(*map(probe_gateway, readers))
        while not self.shared.stop.is_set():
            key = f"album-{started_count}"
            await self.require_status([200], "policy", "public", key, "PUT", body=b"photo")
            started_count += 1
            await self.require_status([204], "policy", "public", None, "PUT", {"policy": ""}, None, json.dumps(dict(
                Version="2012-10-17",
                Statement=[dict(Effect="Allow", Principal="*", Action="s3:GetObject", Resource=f"arn:aws:s3:::public/{key}")])).encode())
            acknowledgement_times.append(time.monotonic())
            await asyncio.sleep(self.random.choice([1, POLICY_BOUND_SECONDS + 3]))
        await probes

    async def run_bursts(self):
        """Floods one prefix with new keys. It must then have each acknowledged one, and none that was shed."""
        peers = [self.create_peer() for _ in range(BURST_CLIENT_COUNT)]
        for peer in peers:
            peer.connections = peer.connections[:1]
        while not self.shared.stop.is_set():
            prefix, end, records, numbers = self.create_private_key().replace("/private", "burst/private") + "/", time.monotonic() + 6, [], itertools.count()

            async def write_keys(peer):
                while time.monotonic() < end:
                    records.append(await peer.expect_status([200], "shedding", "plain", f"{prefix}{next(numbers)}", "PUT", body=b"b" * 2000))
                    await asyncio.sleep(0 if is_final(records[-1]) else 0.5)
            await asyncio.gather(*map(write_keys, peers))
            sizes = await self.list_sizes("shedding", "plain", prefix)
            self.compare_values("shedding", [record for record in records if (
                record.get("code") == "SlowDown" if record["key"] in sizes else record["status"] == 200)], [])
            await asyncio.sleep(15)

    async def check_all_usage(self, bucket):
        """Compares the usage of every tenant with its versions. Returns False if an expiry has changed those meanwhile."""
        async def read_usage():
            pages = await self.read_pages("usage", bucket, {"usage": ""}, {"continuation-token": "NextContinuationToken"})
            return {find_text("Prefix", entry): parse_usage(entry) for page in pages for entry in find_elements("Usage", page)}
        usage, counted = await read_usage(), collections.defaultdict(lambda: [0, 0, 0])
        for page in await self.read_pages("usage", bucket, {"versions": ""}, {"key-marker": "NextKeyMarker", "version-id-marker": "NextVersionIdMarker"}):
            for entry in find_elements("Version", page):
                counts, is_latest = counted[re.match("[^/]*/[^/]*/", find_text("Key", entry)).group()], find_text("IsLatest", entry) == "true"
                counts[0] += is_latest
                counts[1 if is_latest else 2] += int(find_text("Size", entry))
        if usage != await read_usage():
            return False
        for tenant in set(usage) | set(counted):
            self.compare_values("usage", (tenant, usage.get(tenant, [0, 0, 0])), (tenant, counted[tenant]))
        return True


async def enable_features(credentials, port):
    connection = Connection(credentials, port)
    for bucket in KEYS:
        await connection.require_success("PUT", f"/{bucket}", {"tenants": ""}, body=b"<TenantConfiguration><Depth>2</Depth></TenantConfiguration>")
    for bucket in ENCRYPTED_BUCKETS:
        await connection.require_success("PUT", f"/{bucket}", {"encryption": ""}, body=(
            b"<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault><SSEAlgorithm>AES256</SSEAlgorithm>"
            b"</ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>"))
    await connection.require_success("PUT", "/public")
    await connection.require_success("DELETE", "/public", {"publicAccessBlock": ""})
    connection.close()


class KeyRotator(threading.Thread):
    """Rotates and prunes the master key again and again. A row that has kept a pruned key fails its final read."""

    def __init__(self, cluster, stop):
        super().__init__(daemon=True)
        self.cluster, self.stop, self.counts = cluster, stop, collections.Counter()

    def run(self):
        while not self.stop.wait(5):
            subprocess.run([LAUNCHER, "master-key", "add", os.path.join(self.cluster.data_directory, "master-keys")], check=True, capture_output=True)
            for command in ("rotate", "prune"):
                while (result := self.cluster.run_command("master-key", command)).returncode and not self.stop.wait(3):
                    self.counts[f"failed {command}: {result.stderr.strip()[-100:]}"] += 1
                self.counts[command] += result.returncode == 0


def run_feature_process(credentials, gateways, path, stop, seed, has_bursts):
    async def run_clients():
        shared = SharedState(credentials, path, stop)
        await asyncio.gather(*(
            getattr(FeatureClient(shared, f"{name}{number}", gateways, 15, attempt_count, seed), "run_" + name)()
            for name, count, attempt_count in (("device", 16, 1), ("quota_races", 2, 5), ("data_key_renewals", 1, 1), ("data_key_renewals", 1, 3),
                                               ("customer_keys", 1, 1), ("policy_changes", 1, 1), ("bursts", has_bursts, 1))
            for number in (f"{attempt_count}-{index}" for index in range(count))))
        shared.output.close()
    asyncio.run(run_clients())


async def check_final_usage(credentials, gateways, path):
    shared = SharedState(credentials, path, None)
    client = FeatureClient(shared, "final-usage", gateways, 15, 1, 0)
    for bucket in KEYS:
        for _ in range(5):
            if await client.check_all_usage(bucket):
                break
        else:
            raise RuntimeError(f"the usage of bucket {bucket} keeps changing")
    shared.output.close()
