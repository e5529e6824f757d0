#!/usr/bin/env python3
"""Checks docs/erasure.md and docs/disks.md under load, while disks fail, volumes move and groups are restarted.

  TESSERA=bin/tessera run_erasure.py --seed 1 --output out

Each key has one writer, and each key and content has a random token. Whenever the reported erasure time rises, no file
may have a token that was removed before it. That time must pass the last removal, and no other object may be damaged.
Four storage nodes each have their own directory and an ext4 image. Needs root, and enters new network and mount namespaces.
Exit status: 0 clean, 1 violation, 2 harness failure.
"""
import argparse, asyncio, collections, json, os, random, re, subprocess, threading, time, uuid
import harness
from history_events import require_success

FAULTS = ("move_volumes", "drain_disk", "restart_groups", "return_disk", "rebuild_coordinators", "replace_disk", "cut_power")
CLUSTER_FLAGS = ["--storage", "4", "--node-flag=storage:--orphan-interval=2s", "--node-flag=storage:--disk-timeout=5s",
                 "--node-flag=storage:--scrub-interval=20s", "--node-flag=gateway:--cache-size=16MiB", "--jvm-flag=storage:-Xmx768m",
                 *(f"--jvm-flag={role}:-Dtessera.test.callRetentionMillis=6000" for role in ("storage", "coordinator"))]
BUCKET, DISK_SIZE, TOKEN_LENGTH, WRITER_COUNT = "photos", "2g", 24, 6
Content = collections.namedtuple("Content", "token size")


def create_body(content):
    body = bytearray(random.Random(content.token).randbytes(content.size))
    for offset in range(0, content.size - TOKEN_LENGTH, 3000):
        body[offset:offset + TOKEN_LENGTH] = content.token.encode()
    return bytes(body)


class Load(threading.Thread):
    """Repeats each write until it is acknowledged, so the model is exact."""

    def __init__(self, cluster, seed):
        super().__init__(daemon=True)
        self.cluster, self.seed, self.is_running, self.is_paused, self.active_count = cluster, seed, True, False, 0
        self.contents, self.removal_times, self.counts, self.violations = {}, {}, collections.Counter(), []

    def create_connection(self, number):
        return harness.Connection(self.cluster.credentials, self.cluster.get_nodes("gateway")[number % 2].s3_port)

    async def send_request(self, connection, method, key, body=b""):
        for _ in range(200):
            headers = harness.create_attempt_headers(str(uuid.uuid4()), 1)
            response = await connection.send_request(method, f"/{BUCKET}/{key}", None, headers, body)
            self.counts[f"{method} {response.status}"] += 1
            if 0 < response.status < 500:
                break
            await asyncio.sleep(0.5)
        return response

    async def check_object(self, connection, key):
        response, content = await self.send_request(connection, "GET", key), self.contents[key]
        if (response.status, response.body) != (200, create_body(content)) if content else response.status != 404:
            self.violations.append(f"GET {key} got {response.status}, and the model has {content}")

    async def write_object(self, connection, key, content):
        response = await (self.send_request(connection, "PUT", key, create_body(content)) if content else self.send_request(connection, "DELETE", key))
        if response.status not in (200, 204):
            self.violations.append(f"the write of {key} got {response.status}: {response.body[:200]}")
        previous, self.contents[key] = self.contents.get(key), content
        if previous:
            self.removal_times[previous.token] = time.time()
        if not content:
            self.removal_times[key[-TOKEN_LENGTH:]] = time.time()

    async def run_writer(self, number):
        generator, connection, keys = random.Random(f"{self.seed}-{number}"), self.create_connection(number), []
        while self.is_running:
            await asyncio.sleep(0.1)
            if self.is_paused:
                continue
            self.active_count += 1
            action = generator.choices(["create", "overwrite", "delete", "read"], [25, 4, 6, 65])[0] if keys else "create"
            if action == "create":
                # The digits before the token keep it out of the prefixes that RocksDB's keys share.
                keys.append(f"{number}/{generator.getrandbits(32):08x}{generator.randbytes(TOKEN_LENGTH // 2).hex()}")
            key = keys[-1] if action == "create" else generator.choice(keys)
            if action == "read":
                await self.check_object(connection, key)
            elif action == "delete":
                keys.remove(key)
                await self.write_object(connection, key, None)
            else:
                size = generator.randint(30, generator.choice([1000, 9000, 9000, 60_000, 60_000, 400_000]))
                await self.write_object(connection, key, Content(generator.randbytes(TOKEN_LENGTH // 2).hex(), size))
            self.active_count -= 1

    def run(self):
        async def run_writers():
            await asyncio.gather(*map(self.run_writer, range(WRITER_COUNT)))
        asyncio.run(run_writers())

    def check_all_objects(self):
        async def check_keys(number):
            connection = self.create_connection(number)
            for key in list(self.contents)[number::WRITER_COUNT]:
                await self.check_object(connection, key)

        async def run_readers():
            await asyncio.gather(*map(check_keys, range(WRITER_COUNT)))
        asyncio.run(run_readers())


class ErasureMonitor(threading.Thread):
    """Searches all files whenever the reported time has risen."""

    def __init__(self, cluster, load):
        super().__init__(daemon=True)
        self.cluster, self.load, self.checked_time = cluster, load, 0

    def find_tokens(self, tokens):
        """Returns each pair of a path and one of `tokens` that the file contains."""
        directories = [os.path.join(node.directory, "data") for node in self.cluster.nodes.values()] + [disk.path for disk in self.cluster.disks.values()]
        return {tuple(line.rsplit(":", 1)) for line in subprocess.run(
            ["grep", "-rsaoFf", "-", *directories], input="\n".join(tokens), capture_output=True, text=True, env={"LC_ALL": "C"}).stdout.split()}

    def run(self):
        while True:
            time.sleep(1)
            erased_time = max(node.get_metric("tessera_cluster_erased_before_seconds") for node in self.cluster.get_nodes("coordinator"))
            if erased_time > self.checked_time:
                tokens = [token for token, moment in list(self.load.removal_times.items()) if moment < erased_time]
                matches = self.find_tokens(tokens) if tokens else []
                self.load.violations += [f"{path} has {token}, which was removed {erased_time - self.load.removal_times[token]:.0f} s "
                                         "before the reported time" for path, token in matches]
                print(f"{time.time():.0f} erased before {erased_time:.0f}: {len(matches)} matches of {len(tokens)} tokens")
                self.checked_time = erased_time


class FaultDriver:
    def __init__(self, cluster, load, seed):
        self.cluster, self.load, self.random = cluster, load, random.Random(seed)

    def create_disk(self, node):
        """Mounts an empty disk in place of the node's previous one."""
        disk = self.cluster.disks.get(node.name)
        if disk:
            disk.shut_down()
            disk.unmount()
            os.remove(disk.image)
            os.rmdir(disk.path)
        path = os.path.join(self.cluster.directory, node.name + "-disk")
        self.cluster.disks[node.name] = harness.LoopDisk(path + ".img", path, DISK_SIZE)

    def change_disk(self, action, node, *flags):
        results = []

        def is_accepted():
            results.append(self.cluster.run_command("disk", action, node.name, self.cluster.disks[node.name].path, *flags))
            return results[-1].returncode == 0
        try:
            harness.wait_until(is_accepted, 90, f"disk {action}")
        except TimeoutError:
            raise RuntimeError(f"disk {action} exited with {results[-1].returncode}: {results[-1].stderr[-500:]}") from None

    def wait_for_health(self):
        try:
            harness.wait_until(self.cluster.is_healthy, 180, "healthy cluster")
        except TimeoutError:
            self.load.violations.append("not healthy after 180 s: " + self.cluster.run_command("status").stdout)

    def restart_node(self, node):
        node.kill()
        node.start()

    def move_volumes(self, node):
        require_success(self.cluster, "node", "decommission", node.name, "--no-wait")
        time.sleep(self.random.uniform(1, 4))
        self.restart_node(self.random.choice(self.cluster.get_nodes("storage")))
        require_success(self.cluster, "node", "decommission", node.name)
        require_success(self.cluster, "node", "decommission", node.name, "--cancel")

    def drain_disk(self, node):
        self.change_disk("drain", node, "--no-wait")
        time.sleep(2)
        self.restart_node(node)
        self.change_disk("drain", node)
        self.change_disk("add", node)

    def restart_groups(self, _):
        """Loses two replicas of a group. The third has every write of the load, but misses the deletion of other buckets, whose rows return."""
        def send_request(method, path, body=b""):
            asyncio.run(self.load.create_connection(0).require_success(method, path, body=body))
        buckets = [f"deleted-{self.random.getrandbits(32):x}" for _ in range(3)]
        paths = [f"/{bucket}/{key}" for bucket in buckets for key in "abc"]
        for bucket in buckets:
            send_request("PUT", f"/{bucket}")
        for path in paths:
            send_request("PUT", path, bytes(5000))
        for bucket in buckets:
            require_success(self.cluster, "bucket", "split", bucket, "--at=b", "--at=c")
        self.load.is_paused = True
        harness.wait_until(lambda: self.load.active_count == 0, 60, "idle writers")
        time.sleep(3)
        self.wait_for_health()
        groups = json.loads(require_success(self.cluster, "cluster", "status", "--json"))["groups"]
        survivor, *nodes = (self.cluster.nodes[name] for name in self.random.choice(groups)["replicas"])
        survivor.kill()
        for path in paths + [f"/{bucket}" for bucket in buckets]:
            send_request("DELETE", path)
        for node in nodes:
            node.kill()
        survivor.start()
        for node in nodes:
            node.wipe_disk()
            self.create_disk(node)
            node.start()
        plan = harness.wait_until(lambda: re.search(r"--accept-data-loss=\w+", str(self.cluster.run_command("group", "restart"))), 90, "a plan")
        require_success(self.cluster, "group", "restart", plan.group())
        self.load.is_paused = False
        for node in nodes:
            self.change_disk("add", node)

    def return_disk(self, node):
        """The disk returns after its volumes have rejoined, with the blobs that were deleted meanwhile."""
        self.cluster.disks[node.name].shut_down()
        time.sleep(20)
        self.cluster.disks[node.name].remount()
        self.change_disk("add", node)

    def rebuild_coordinators(self, _):
        for node in self.cluster.get_nodes("coordinator"):
            node.kill()
            node.wipe_disk()
        for node in self.cluster.get_nodes("coordinator"):
            node.start()

    def replace_disk(self, node):
        self.create_disk(node)
        self.change_disk("replace", node)

    def cut_power(self, node):
        self.cluster.disks[node.name].shut_down()
        node.kill()
        self.cluster.disks[node.name].remount()
        node.start()


def run_erasure():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output", required=True, help="directory for the node logs")
    parser.add_argument("--faults", default=",".join(FAULTS), help="in order; default: %(default)s")
    parser.add_argument("--deadline", default="64s", help="the shortest is the default")
    options = parser.parse_args()
    harness.enter_namespaces()
    with harness.Cluster(*CLUSTER_FLAGS, f"--node-flag=coordinator:--erasure-deadline={options.deadline}") as cluster:
        cluster.log_directory = options.output
        load = Load(cluster, options.seed)
        driver, monitor = FaultDriver(cluster, load, options.seed), ErasureMonitor(cluster, load)
        for node in cluster.get_nodes("storage"):
            driver.create_disk(node)
            driver.change_disk("add", node)
        asyncio.run(load.create_connection(0).require_success("PUT", f"/{BUCKET}"))
        require_success(cluster, "bucket", "split", BUCKET, "--at=2/", "--at=4/")
        load.start()
        monitor.start()
        for kind in options.faults.split(","):
            time.sleep(12)
            node, start = driver.random.choice(cluster.get_nodes("storage")), time.time()
            getattr(driver, kind)(node)
            time.sleep(3)
            driver.wait_for_health()
            print(f"{start:.0f} {kind} {node.name}: healthy after {time.time() - start:.0f} s")
        load.is_running = False
        load.join()
        end_time = time.time()
        try:
            harness.wait_until(lambda: monitor.checked_time > end_time, 300, "the erasure of the last removal")
        except TimeoutError as error:
            load.violations.append(f"{error}: {json.loads(cluster.run_command('status', '--json').stdout)['erasure']}")
        print(f"waited {time.time() - end_time:.0f} s for the erasure")
        # Empty gateway caches, so that the final reads need the storage nodes' blobs.
        for node in cluster.get_nodes("gateway"):
            driver.restart_node(node)
        driver.wait_for_health()
        load.check_all_objects()
        live_tokens = [content.token for content in load.contents.values() if content]
        found_count = len({token for _, token in monitor.find_tokens(live_tokens)})
        if found_count < 0.9 * len(live_tokens):
            raise RuntimeError(f"the search finds only {found_count} of {len(live_tokens)} live tokens")
    for violation in load.violations[:20]:
        print("VIOLATION", violation)
    print(f"{dict(load.counts)}; {len(load.removal_times)} removed tokens; the search finds {found_count} of {len(live_tokens)} live ones; "
          f"{len(load.violations)} violations")
    return len(load.violations)


if __name__ == "__main__":
    harness.run_script(run_erasure)
