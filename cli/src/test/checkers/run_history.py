#!/usr/bin/env python3
"""Runs a mixed S3 load under random faults, records every attempt, and checks the record.

  TESSERA=bin/tessera run_history.py --seed 1 --duration 300 --output out
  history_check.py out            # checks a record again; --verbose shows each violation's history
  history_check.py out --plant    # plants violations, and fails if the checker misses a kind

--faults        selects from FAULTS and DISK_FAULTS, witness_and_gateway, clock_skew (needs faketime) and decommission (needs --storage 4)
                KIND:ROLE selects the role of the fault's node, as in pause_30:witness
--in-order      injects each of --faults once, in that order, and ignores --duration except for the flood
--disk-size 4g  puts each storage node on an ext4 image, which DISK_FAULTS need
--move-ranges   has `tessera chaos` move a range of each named bucket every 300 ms
--grow          adds three storage nodes and a witness during the run
--flood 500     runs `tessera bench` with that many connections, which makes the gateways batch and use their pools
--notifications also records the buckets' events at two webhooks, and checks them against the writes
--features      adds tenants, encryption with rotations of the master key, quotas, change listings and bucket policies
--bursts        with --features, also floods one prefix at a time with writes, so that the gateway sheds some
--control       injects no fault

Orphan rounds run without a pause. Needs root, haproxy, nginx, nft and cc, and enters new network and mount namespaces.
The seed fixes the choice of faults and of each client's requests, not their timing.
Exit status: 0 clean, 1 violation, 2 harness failure.
"""
import argparse, asyncio, collections, concurrent.futures, glob, json, multiprocessing, os, random, re, resource, signal, subprocess, threading, time
import harness, history_check, history_events, history_features, history_load

FAULTS = dict(kill=4, terminate=2, pause=4, pause_30=1, cut=3, cut_outbound=2, cut_inbound=2, cut_pair=4,
              cut_role=3, reset=2, loss=1, flap=2, stutter=2, slow_sync=1, wipe=1.5, old_disk=0.7,
              all_witnesses=2, storage_and_witnesses=3, all_coordinators=1, zone=1.5, client_loss=1, kill_all=0.5,
              overlap=1, overlap_kill=0.5, nested_in_storage=1, nested_in_coordinators=1, no_descriptors=0.5)
DISK_FAULTS = dict(power_cut=3, power_cut_all=1.5, power_cut_all_repeated=2, power_cut_all_one_late=2, io_error=2, read_only=3,
                   freeze=2, full=3, full_and_kill=1.5, full_all=1, nearly_full=1.5)
PATH_COUNTERS = re.compile(r"tessera_(batch_items|pool_\w+_tasks|metadata_refill_blobs|overtaken_writes|repeated_writes|s3_queued_requests_shed)_total")


class PathSampler(threading.Thread):
    """Samples the metrics that show which request paths a run has used."""

    def __init__(self, cluster):
        super().__init__(daemon=True)
        self.cluster, self.counts_by_pid, self.batch_delays = cluster, collections.defaultdict(dict), []

    def run(self):
        while True:
            for node in self.cluster.get_nodes("gateway") + self.cluster.get_nodes("storage"):
                pid = node.pid
                for line in (harness.fetch_url(f"http://127.0.0.1:{node.metrics_port}/metrics") or "").splitlines():
                    name, _, value = line.rpartition(" ")
                    if PATH_COUNTERS.match(name):
                        self.counts_by_pid[pid][name] = int(float(value))
                    elif name.startswith("tessera_batch_delay_seconds"):
                        self.batch_delays.append(float(value))
            time.sleep(2)

    def print_counts(self):
        for name, count in sorted(sum(map(collections.Counter, list(self.counts_by_pid.values())), collections.Counter()).items()):
            print(f"PATH {name} {count}")
        print(f"PATH batch delay in {sum(delay > 0 for delay in self.batch_delays)} of {len(self.batch_delays)} samples, "
              f"2 ms or more in {sum(delay >= 0.002 for delay in self.batch_delays)}")


class FaultDriver:
    def __init__(self, cluster, seed, roles, durations):
        self.cluster, self.random, self.roles, self.durations = cluster, random.Random(seed), roles, durations

    def select_node(self, role=None):
        return self.random.choice(self.cluster.get_nodes(role or self.random.choice(self.roles)))

    def isolate_nodes(self, nodes, peers=None, outbound=True, inbound=True, verdict="drop"):
        peers = peers or [node for node in self.cluster.nodes.values() if node not in nodes]
        self.cluster.set_filter((self.cluster.create_rules(nodes, peers, verdict) if outbound else [])
                                + (self.cluster.create_rules(peers, nodes, verdict) if inbound else []))

    def fail_nodes(self, nodes, mode):
        if mode == "cut":
            self.isolate_nodes(nodes)
        for node in nodes if mode != "cut" else []:
            getattr(node, mode)()
        return mode

    def inject_overlapping_faults(self, kills_nodes):
        """For 25 s, starts a fault about every 500 ms without waiting for the earlier ones to end."""
        end, active = time.monotonic() + 25, []
        while time.monotonic() < end:
            node, rules = self.select_node(), []
            peers = [peer for peer in self.cluster.nodes.values() if peer is not node]
            mode = self.random.choices(["pause", "cut", "partial", "reset", "kill"], [4, 2, 4, 1, 0.7 * kills_nodes])[0]
            if mode in ("pause", "kill"):
                getattr(node, mode)()
                if node.killed:
                    node.start()
            else:
                peers = self.random.sample(peers, len(peers) // 2) if mode != "cut" else peers
                verdict = "tcp flags & rst == 0 reject with tcp reset" if mode == "reset" else "drop"
                for senders, receivers in self.random.sample([([node], peers), (peers, [node])], self.random.choice([1, 2])):
                    rules += self.cluster.create_rules(senders, receivers, verdict)
            active.append((time.monotonic() + self.random.choice([0.1, 0.3, 0.7, 1.5, 3.5]), node, rules))
            self.cluster.set_filter([rule for _, _, rules in active for rule in rules])
            time.sleep(self.random.expovariate(2))
            for fault in [fault for fault in active if fault[0] < time.monotonic()]:
                active.remove(fault)
                fault[1].resume()

    def inject_nested_faults(self, failed_nodes, roles):
        """For 30 s, kills or pauses the nodes of `roles`, while `failed_nodes` stay down. Returns a description."""
        end, steps = time.monotonic() + 30, [self.fail_nodes(failed_nodes, self.random.choice(["kill", "pause", "cut"]))]
        while time.monotonic() < end:
            time.sleep(self.random.uniform(0.5, 3))
            role, mode = self.random.choice(roles), self.random.choice(["kill", "pause"])
            nodes = self.cluster.get_nodes(role) if role == "witness" and self.random.random() < 0.5 else [self.select_node(role)]
            steps.append(f"{time.monotonic():.0f}:{self.fail_nodes(nodes, mode)}:" + "+".join(node.name for node in nodes))
            time.sleep(self.random.choice([0.2, 1, 4]))
            for node in nodes:
                node.start() if node.killed else node.resume()
            if role == "storage":
                time.sleep(12)
        return " ".join(steps)

    def cut_power(self, nodes):
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(lambda node: self.cluster.disks[node.name].shut_down(), nodes))
        self.fail_nodes(nodes, "kill")

    def inject_disk_fault(self, kind, nodes):
        """Returns the seconds for which the fault continues."""
        disk = self.cluster.disks[nodes[0].name]
        if kind.startswith("power_cut"):
            self.cut_power(nodes)
            for _ in range(3 if kind.endswith("repeated") else 0):
                self.heal_faults()
                time.sleep(self.random.uniform(1.5, 10))
                self.cut_power(self.random.sample(nodes, self.random.randint(1, len(nodes))))
            for node in nodes[1:] if kind.endswith("one_late") else []:
                self.cluster.disks[node.name].remount()
                node.start()
            return 30 if kind.endswith("one_late") else self.random.choice([0, 3])
        if kind == "io_error":
            disk.shut_down()
        elif kind == "read_only":
            disk.make_read_only()
        elif kind == "freeze":
            disk.set_frozen(True)
        else:
            for _ in range(6):
                for node in nodes:
                    self.cluster.disks[node.name].fill(200 << 20 if kind == "nearly_full" else 0)
                time.sleep(0.5)
            if kind == "full_and_kill":
                nodes[0].kill()
        return 10

    def inject_fault(self, kind):
        """Holds the fault, and returns the affected nodes and a description."""
        kind, _, role = kind.partition(":")
        cluster, nodes, detail = self.cluster, [self.select_node(role)], ""
        duration = self.random.choice(self.durations)
        modes = ["kill", "pause", "cut"]
        if kind in modes:
            self.fail_nodes(nodes, kind)
        elif kind == "pause_30":
            nodes[0].pause()
            duration = 30
        elif kind == "witness_and_gateway":
            nodes = [self.select_node("witness"), self.select_node("gateway")]
            detail = self.fail_nodes(nodes, self.random.choice(["pause", "cut"]))
        elif kind == "terminate":
            nodes[0].kill(signal.SIGTERM)
        elif kind in ("cut_outbound", "cut_inbound"):
            self.isolate_nodes(nodes, outbound=kind == "cut_outbound", inbound=kind == "cut_inbound")
        elif kind in ("cut_pair", "cut_role"):
            role = self.random.choice([role for role in self.roles if role == "storage" or role != nodes[0].role] or ["storage"])
            peers = [node for node in cluster.get_nodes(role) if node is not nodes[0]]
            peers = [self.random.choice(peers)] if kind == "cut_pair" else peers
            self.isolate_nodes(nodes, peers)
            detail, duration = "from " + ",".join(peer.name for peer in peers), 8
        elif kind == "reset":
            self.isolate_nodes(nodes, verdict="tcp flags & rst == 0 reject with tcp reset")
        elif kind == "loss":
            self.isolate_nodes(nodes, verdict="numgen random mod 100 < 15 drop")
        elif kind == "client_loss":
            nodes = [self.select_node("gateway")]
            cluster.set_filter([f"tcp sport {nodes[0].s3_port} drop"])
        elif kind in ("flap", "stutter"):
            for _ in range(10):
                self.fail_nodes(nodes, "cut" if kind == "flap" else "pause")
                time.sleep(self.random.uniform(0.05, 0.9))
                self.heal_faults()
                time.sleep(self.random.uniform(0.02, 0.4))
            duration = 0
        elif kind == "slow_sync":
            nodes = [self.select_node("storage")]
            open(os.path.join(nodes[0].directory, "slow-sync"), "w").close()
        elif kind == "wipe":
            nodes = [self.select_node(self.random.choice(["storage"] * 3 + ["coordinator"]))]
            nodes[0].kill()
            nodes[0].wipe_disk()
            duration = 0.4
        elif kind == "old_disk":
            nodes = [self.select_node("storage")]
            data, copy = (os.path.join(nodes[0].directory, name) for name in ("data", "copy"))
            nodes[0].pause()
            time.sleep(0.1)
            subprocess.run(["cp", "-a", "--sparse=always", data, copy], check=True)
            nodes[0].resume()
            time.sleep(5)
            nodes[0].kill()
            nodes[0].wipe_disk()
            os.rename(copy, data)
            duration = 0
        elif kind in ("all_witnesses", "all_coordinators"):
            nodes = cluster.get_nodes("witness" if kind == "all_witnesses" else "coordinator")
            detail = self.fail_nodes(nodes, self.random.choice(modes))
        elif kind == "storage_and_witnesses":
            groups = [[self.select_node("storage")], cluster.get_nodes("witness")]
            self.random.shuffle(groups)
            for group, mode in zip(groups, self.random.sample(modes + modes[:2], 2)):
                detail += self.fail_nodes(group, mode) + " "
                time.sleep(self.random.choice([0, 0.1, 0.3, 1]))
            nodes = groups[0] + groups[1]
        elif kind == "zone":
            nodes = [self.select_node(role) for role in ("storage", "witness", "gateway", "coordinator")]
            detail = self.fail_nodes(nodes, self.random.choice(modes + ["cut"]))
        elif kind == "kill_all":
            nodes, duration = list(cluster.nodes.values()), 0
            for node in nodes:
                node.send_signal(signal.SIGKILL)
            self.fail_nodes(nodes, "kill")
        elif kind in ("overlap", "overlap_kill"):
            self.inject_overlapping_faults(kind == "overlap_kill")
            nodes, duration = [], 0
        elif kind == "nested_in_storage":
            nodes = [self.select_node("storage")]
            detail, duration = self.inject_nested_faults(nodes, ["witness"]), 0
        elif kind == "nested_in_coordinators":
            nodes = cluster.get_nodes("coordinator")
            detail, duration = self.inject_nested_faults(nodes, ["witness", "storage"]), 0
        elif kind == "decommission":
            drained, nodes = self.select_node("storage"), [self.select_node("storage")]
            detail = f"drain {drained.name}: exit {cluster.run_command('node', 'decommission', drained.name, '--no-wait').returncode} "
            time.sleep(self.random.uniform(0, 4))
            detail += self.fail_nodes(nodes, self.random.choice(modes + ["kill"]))
            if nodes[0].killed and nodes[0] is not drained and self.random.random() < 0.4:
                nodes[0].wipe_disk()
                nodes[0].start()
                detail += " wipe"
            time.sleep(duration)
            detail += f" cancel: exit {cluster.run_command('node', 'decommission', drained.name, '--cancel').returncode}"
            duration = 0
        elif kind == "no_descriptors":
            limits = resource.prlimit(nodes[0].pid, resource.RLIMIT_NOFILE)
            resource.prlimit(nodes[0].pid, resource.RLIMIT_NOFILE, (3, limits[1]))
            time.sleep(12)
            if nodes[0].is_running():
                resource.prlimit(nodes[0].pid, resource.RLIMIT_NOFILE, limits)
            duration = 0
        elif kind in DISK_FAULTS:
            nodes = [cluster.nodes[name] for name in self.random.sample(list(cluster.disks), len(cluster.disks) if "_all" in kind else 1)]
            duration = self.inject_disk_fault(kind, nodes)
        elif kind == "clock_skew":
            offset = self.random.choice(["-600", "-5", "+5", "+600"])
            library = subprocess.check_output(["faketime", "-m", "now", "printenv", "LD_PRELOAD"], text=True).strip()
            nodes[0].kill()
            nodes[0].start(LD_PRELOAD=library, FAKETIME=offset, FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")
            harness.wait_until(nodes[0].is_ready, 120, f"{nodes[0].name} ready with clock offset {offset} s")
            time.sleep(12)
            nodes[0].kill()
            detail, duration = f"{offset} s", 0
        elif kind == "grow":
            cluster.start_nodes("--storage", str(len(cluster.get_nodes("storage")) + 3), "--witnesses", "3")
            nodes = []
        elif kind == "none":
            nodes = []
        else:
            raise ValueError(f"unknown fault {kind}")
        time.sleep(duration)
        return nodes, detail

    def heal_faults(self):
        self.cluster.clear_filter()
        for name, disk in self.cluster.disks.items():
            disk.set_frozen(False)
            if disk.is_failed:
                self.cluster.nodes[name].kill()
                disk.remount()
            disk.remove_filler()
        for node in self.cluster.nodes.values():
            node.start() if node.killed else node.resume()
            if os.path.exists(os.path.join(node.directory, "slow-sync")):
                os.remove(os.path.join(node.directory, "slow-sync"))

    def wait_for_health(self, event):
        def is_recovered():
            for node in self.cluster.nodes.values():
                if not node.is_running():
                    event.setdefault("exits", []).append([node.name, node.wait_for_exit()])
                    node.start()
            return all(node.is_ready() for node in self.cluster.nodes.values()) and self.cluster.is_healthy()
        try:
            harness.wait_until(is_recovered, 120, "healthy cluster")
        except TimeoutError:
            event["unhealthy"] = self.cluster.run_command("status").stdout + self.cluster.run_command("cluster", "status").stdout


def start_range_movers(cluster, directory, buckets, has_tenants):
    """Runs `tessera chaos` without faults and nearly without load, for its --move-ranges alone."""
    paths = [os.path.join(directory, f"mover-{bucket}.txt") for bucket in buckets]
    for bucket, path in zip(buckets, paths):
        cluster.auxiliary_processes.append(subprocess.Popen(
            [harness.LAUNCHER, "chaos", "--data-dir", cluster.data_directory, "--bucket", bucket, "--output",
             os.path.join(cluster.directory, bucket), *"--prefix d --faults none --fault-duration 24h --move-ranges --rate 1 "
             "--threads 1 --mix head=1 --objects 40 --objects-per-prefix 1 --warm-up 1s --no-history".split(), *["--tenants"] * has_tenants],
            stdout=open(path, "w"), stderr=subprocess.STDOUT,
            env=dict(cluster.environment, TESSERA_JAVA_OPTS="-Xms128m -Xmx400m -XX:MaxNewSize=64m -XX:TieredStopAtLevel=1")))
    harness.wait_until(lambda: all("==" in open(path).read() for path in paths), 90, "range movers")


def start_flood(cluster, directory, connection_count, duration):
    """Returns a `tessera bench` process with a closed loop. It checks its own responses, and exits with 1 after a wrong one."""
    process = subprocess.Popen(
        [harness.LAUNCHER, "bench", "--data-dir", cluster.data_directory, "--connections", str(connection_count), "--duration",
         f"{duration:.0f}s", *"--warm-up 0s --threads 1 --objects 3000 --sizes 100B,2KiB,16KiB --max-live-size 30MiB".split()],
        stdout=open(os.path.join(directory, "flood.txt"), "w"), stderr=subprocess.STDOUT,
        env=dict(cluster.environment, TESSERA_JAVA_OPTS="-Xms256m -Xmx700m -XX:MaxNewSize=128m"))
    cluster.auxiliary_processes.append(process)
    return process


def run_history():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=120, help="seconds")
    parser.add_argument("--output", required=True, help="new directory for the record and the node logs")
    parser.add_argument("--faults")
    parser.add_argument("--fault-durations", default="0.4,1.5,3.5,8,8", help="seconds, to draw from")
    parser.add_argument("--roles", default="storage,storage,storage,witness,witness,gateway,coordinator")
    parser.add_argument("--storage", default="3", help="initial number of storage nodes")
    parser.add_argument("--rate", type=int, default=1200, help="upper bound on calls per second")
    parser.add_argument("--cluster-flag", action="append", default=[], help="flag for `cluster start`")
    parser.add_argument("--move-ranges", nargs="?", const="plain,versioned", help="buckets: plain, versioned, suspended, locked, toggled")
    parser.add_argument("--disk-size", help="for example 4g")
    parser.add_argument("--flood", type=int, metavar="CONNECTIONS")
    parser.add_argument("--grow", action="store_true")
    parser.add_argument("--notifications", action="store_true")
    parser.add_argument("--features", action="store_true")
    parser.add_argument("--bursts", action="store_true")
    parser.add_argument("--in-order", action="store_true")
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    harness.enter_namespaces()
    os.makedirs(options.output)
    weights = dict(FAULTS, **DISK_FAULTS, old_disk=0) if options.disk_size else FAULTS
    kinds = ["none"] if options.control else options.faults.split(",") if options.faults else list(weights)
    with harness.Cluster("--storage", options.storage, "--node-flag=storage:--orphan-interval=1s", *options.cluster_flag,
                         *history_features.NODE_FLAGS * options.features, preload=True, disk_size=options.disk_size) as cluster, \
            open(os.path.join(options.output, "faults.json"), "w", buffering=1) as events:
        cluster.log_directory = options.output
        gateways = [(node.name, node.s3_port) for node in cluster.get_nodes("gateway")]
        cluster.start_haproxy(8080, cluster.get_nodes("gateway"))
        cluster.start_nginx(8081, cluster.get_nodes("gateway"))
        asyncio.run(history_load.create_buckets(cluster.credentials, gateways[0][1]))
        if options.features:
            asyncio.run(history_features.enable_features(cluster.credentials, gateways[0][1]))
        if options.notifications:
            history_events.enable_notifications(cluster, options.output)
        if options.move_ranges:
            start_range_movers(cluster, options.output, options.move_ranges.split(","), options.features)
        stop = multiprocessing.Event()
        processes = [multiprocessing.Process(target=history_load.run_load_process, daemon=True, args=(
            index, cluster.credentials, gateways, [("haproxy", 8080), ("nginx", 8081)],
            os.path.join(options.output, f"load-{index}.jsonl"), stop, options.seed, 40, options.rate / 2))
            for index in range(2)]
        if options.features:
            processes.append(multiprocessing.Process(target=history_features.run_feature_process, daemon=True, args=(
                cluster.credentials, gateways, os.path.join(options.output, "load-features.jsonl"), stop, options.seed, options.bursts)))
        for process in processes:
            process.start()
        rotator = history_features.KeyRotator(cluster, stop)
        if options.features:
            rotator.start()
        flood = options.flood and start_flood(cluster, options.output, options.flood, options.duration)
        sampler = PathSampler(cluster)
        sampler.start()
        driver = FaultDriver(cluster, options.seed, options.roles.split(","), list(map(float, options.fault_durations.split(","))))
        start, move_counts = time.monotonic(), {}
        time.sleep(8)
        while kinds if options.in_order else time.monotonic() < start + options.duration:
            kind = kinds.pop(0) if options.in_order else driver.random.choices(kinds, [weights.get(kind, 1) for kind in kinds])[0]
            if options.grow and time.monotonic() > start + options.duration / 6:
                kind, options.grow = "grow", False
            event = dict(kind=kind, start=time.monotonic(), wall_start=time.time())
            nodes, detail = driver.inject_fault(kind)
            event.update(nodes=[node.name for node in nodes], detail=detail, healed=time.monotonic())
            driver.heal_faults()
            # A wiped node is reported as superseded about 3 s after its start.
            time.sleep(8 if kind in ("wipe", "old_disk") else 1)
            driver.wait_for_health(event)
            move_counts.update({node.pid: node.get_metric("tessera_range_moves_total") for node in cluster.get_nodes("storage")})
            event.update(end=time.monotonic(), move_count=sum(move_counts.values()))
            events.write(json.dumps(event) + "\n")
            if "unhealthy" in event:
                break
        stop.set()
        for process in processes:
            process.join(200)
            if process.exitcode != 0:
                raise RuntimeError(f"load process exited with {process.exitcode}")
        flood_status = flood.wait(300) if flood else 0
        if flood_status not in (0, 1):
            raise RuntimeError(f"bench exited with {flood_status}")
        if options.move_ranges and not sum(move_counts.values()):
            raise RuntimeError("--move-ranges has moved no range")
        sampler.print_counts()
        if options.features:
            rotator.join()
            print("MASTER KEY", dict(rotator.counts))
        written_keys = {(record["bucket"], record["key"])
                        for path in glob.glob(os.path.join(options.output, "load-*.jsonl"))
                        for record in (json.loads(line) for line in open(path) if line.startswith('{"op": "put"'))}
        retained_versions = [json.loads(line) for path in glob.glob(os.path.join(options.output, "load-*.jsonl"))
                             for line in open(path) if line.startswith('{"op": "retained"')]
        # Empty gateway caches, so that the final reads need the storage nodes' blobs.
        driver.fail_nodes(cluster.get_nodes("gateway"), "kill")
        driver.heal_faults()
        driver.wait_for_health({})
        failure_count = asyncio.run(history_load.read_everything(
            cluster.credentials, gateways, os.path.join(options.output, "final.jsonl"), written_keys, retained_versions))
        if options.features:
            asyncio.run(history_features.check_final_usage(cluster.credentials, gateways, os.path.join(options.output, "usage.jsonl")))
        if options.notifications:
            history_events.wait_for_delivery(cluster)
    violation_count, summary = history_check.check_directory(options.output)
    print(f"{summary}; {failure_count} final reads failed" + (f"; bench exited with {flood_status}" if flood else ""))
    return violation_count + failure_count + flood_status


if __name__ == "__main__":
    harness.run_script(run_history)
