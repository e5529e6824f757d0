"""The receiver of `run_history.py --notifications`, and the check of its record against docs/notifications.md.

Two webhooks get every event. `reliable` rejects a request now and then. `limited` is down half of the time and has a
small backlog, so the events that it lacks must be covered by its reports of drops.
"""
import base64, collections, hashlib, hmac, http.server, json, math, multiprocessing, os, random, time, urllib.parse
import harness

PORT, RECORD_NAME = 8090, "webhooks.json"
BUCKETS = ("plain", "versioned", "suspended")
WEBHOOK_FLAGS = {"reliable": [], "limited": ["--max-backlog", "40", "--batch-size", "7"]}
EVENT_NAMES = "s3:ObjectCreated:*,s3:ObjectRemoved:*,s3:LifecycleExpiration:*,s3:ObjectTagging:*"
EVENTS_BY_ROUTE = {None: "ObjectCreated:Put", "copy": "ObjectCreated:Copy", "complete": "ObjectCreated:CompleteMultipartUpload"}
Event = collections.namedtuple("Event", "sequencer bucket key name etag version time")


def run_receiver(path, secrets):
    output = open(path, "ab", buffering=0)

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            name, body = self.path[1:], self.rfile.read(int(self.headers["content-length"]))
            is_rejected = random.random() < 0.02 or (name == "limited" and time.monotonic() % 14 < 7)
            if not is_rejected:
                signed = f"{self.headers['webhook-id']}.{self.headers['webhook-timestamp']}.".encode() + body
                signature = "v1," + base64.b64encode(hmac.digest(secrets[name], signed, hashlib.sha256)).decode()
                output.write(json.dumps(dict(json.loads(body), webhook=name,
                                             is_signed=signature == self.headers["webhook-signature"])).encode() + b"\n")
            self.send_response(503 if is_rejected else 200)
            self.send_header("content-length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 256

        def handle_error(self, *_):
            pass  # Faults reset connections.
    Server(("127.0.0.1", PORT), Handler).serve_forever()


def require_success(cluster, *arguments):
    result = cluster.run_command(*arguments)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr[-500:]}")
    return result.stdout


def enable_notifications(cluster, directory):
    secrets = {name: base64.b64decode(require_success(cluster, "webhook", "add", name, f"http://127.0.0.1:{PORT}/{name}", *flags)
                                      .split("whsec_")[1].split()[0]) for name, flags in WEBHOOK_FLAGS.items()}
    multiprocessing.Process(target=run_receiver, daemon=True, args=(os.path.join(directory, RECORD_NAME), secrets)).start()
    for bucket in BUCKETS:
        for name in WEBHOOK_FLAGS:
            require_success(cluster, "bucket", "notifications", bucket, "--add", name, "--events", EVENT_NAMES)


def wait_for_delivery(cluster):
    def is_delivered():
        return not any(line.startswith(("tessera_webhook_backlog_events", "tessera_webhook_unreported_drops")) and float(line.split()[-1])
                       for node in cluster.get_nodes("storage")
                       for line in harness.fetch_url(f"http://127.0.0.1:{node.metrics_port}/metrics").splitlines())
    harness.wait_until(is_delivered, 120, "empty outboxes")


def read_requests(path, violations):
    """Returns the events by webhook, and the largest report of each ID."""
    events, reports = collections.defaultdict(set), {}
    for request in map(json.loads, open(path)):
        if not request["is_signed"]:
            violations.append(("event-signature", request, ()))
        for record in request["Records"]:
            target = record["s3"]["object"]
            events[request["webhook"]].add(Event(
                target["sequencer"], record["s3"]["bucket"]["name"], urllib.parse.unquote_plus(target["key"]),
                record["eventName"], target.get("eTag"), target.get("versionId"), record["eventTime"]))
        report = request.get("Dropped")
        if report and request["webhook"] == "reliable":
            violations.append(("event-dropped", report, ()))
        elif report and report["count"] >= reports.get(report["id"], report)["count"]:
            reports[report["id"]] = report
    return events, list(reports.values())


def check_order(observations, violations):
    """Each of `observations` is a record and the sequencer of what it has written or read."""
    finished, latest = sorted(observations, key=lambda entry: entry[0]["end"], reverse=True), ({}, "")
    for record, sequencer in sorted(observations, key=lambda entry: entry[0]["start"]):
        while finished and finished[-1][0]["end"] < record["start"]:
            latest = max(latest, finished.pop(), key=lambda entry: entry[1])
        if sequencer < latest[1]:
            violations.append(("event-order", (latest, record, sequencer), ()))


def check_key(events, records, is_indeterminate, violations):
    """Compares the `events` of one key with its calls."""
    if len({event.sequencer for event in events}) < len(events):
        violations.append(("event-sequencer-reused", events, ()))
    by_content, observations, sequencers_by_etag = collections.defaultdict(list), [], {}
    for event in sorted(events):
        by_content[event.name, event.etag or event.version].append(event)
    for record in records:
        if record["op"] == "put" and record.get("via") != "self_copy":
            matches = by_content[EVENTS_BY_ROUTE[record.get("via")], record["etag"]]
        elif record["op"] == "delete" and record["bucket"] == "versioned" and record["status"] == 204 and "target_version" not in record:
            matches = by_content["ObjectRemoved:DeleteMarkerCreated", record.get("version")]
        else:
            continue
        is_acknowledged = 200 <= record["status"] < 300
        if is_acknowledged and not any(record["bucket"] != "versioned" or event.version == record.get("version") for event in matches):
            violations.append(("event-missing", record, ()))
        elif matches and not is_acknowledged and not is_indeterminate(record):
            violations.append(("event-of-rejected-write", (record, matches), ()))
        elif len(matches) > 1 and record.get("via") != "copy":  # A self-copy has the ETag of its source.
            violations.append(("event-repeated-write", (record, matches), ()))
        elif matches:
            sequencers_by_etag[matches[0].etag] = matches[0].sequencer
            observations.append((record if is_acknowledged else dict(record, end=math.inf), matches[0].sequencer))
    puts = {record["etag"] for record in records if record["op"] == "put"}
    violations += [("event-without-write", event, ()) for event in events
                   if puts and event.name == EVENTS_BY_ROUTE[None] and event.etag not in puts]
    reads = [record for record in records if record["op"] == "read" and "target_version" not in record]
    if records[0]["bucket"] != "versioned":  # There, the deletion of a version restores an older one.
        observations += [(record, sequencers_by_etag[record["etag"]]) for record in reads
                         if record["status"] == 200 and record["etag"] in sequencers_by_etag]
        last = max((event for event in events if not event.name.startswith("ObjectTagging")), default=None)
        # An object may expire after its final read.
        if last and reads and reads[-1]["client"].startswith("final") and not last.name.startswith("Lifecycle") \
                and last.etag != reads[-1].get("etag"):
            violations.append(("event-final-state", (last, reads[-1]), ()))
    check_order(observations, violations)


def check_events(directory, records, is_indeterminate, violations):
    """`records` has one element for each call, in the order of their starts."""
    path = os.path.join(directory, RECORD_NAME)
    if not os.path.exists(path):
        return
    events, reports = read_requests(path, violations)
    events_by_key, records_by_key = collections.defaultdict(list), collections.defaultdict(list)
    for event in events["reliable"]:
        events_by_key[event.bucket, event.key].append(event)
    for record in records:
        if record["bucket"] in BUCKETS and "key" in record:
            records_by_key[record["bucket"], record["key"]].append(record)
    for key, key_records in records_by_key.items():
        check_key(events_by_key[key], key_records, is_indeterminate, violations)
    dropped, reported_count = events["reliable"] - events["limited"], sum(report["count"] for report in reports)
    violations += [("event-missing", event, ()) for event in events["limited"] - events["reliable"]]
    violations += [("event-drop-unreported", event, ()) for event in dropped
                   if not any(report["firstEventTime"] <= event.time <= report["lastEventTime"] for report in reports)]
    if len(dropped) > reported_count:
        violations.append(("event-drop-unreported", f"dropped_count={len(dropped)} reported_count={reported_count}", ()))
    print("EVENTS", dict(collections.Counter(event.name for event in events["reliable"])),
          f"overwritten_count={sum(event.sequencer[:16] != event.sequencer[16:] for event in events['reliable'])}",
          f"dropped_count={len(dropped)} reported_count={reported_count}")
