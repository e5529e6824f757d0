import { createChart, WINDOW_MILLIS } from "./chart.js";
import { createElement, formatBytes, formatNumber } from "./format.js";
import { computeTraffic, sumByName } from "./traffic.js";

const POLL_MILLIS = 500;
const MAX_EVENT_COUNT = 100;
const MAX_TABLE_ROWS = 8;

let history = [];
let events = [];
let previous;
const lastGroups = new Map();

function renderTable(id, headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  document.getElementById(id).replaceChildren(createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

function createState(text, good) {
  return createElement("span", { className: good ? "good" : "bad" }, text);
}

function renderHealth(health, advice) {
  document.getElementById("health").replaceChildren(createState(health, health === "healthy"));
  document.getElementById("advice").replaceChildren(...advice.map((text) => createElement("li", {}, text)));
}

function describeState({ info, health, groupCount, volumeCount }) {
  const draining = groupCount + volumeCount === 0 ? ", drained" : ", draining";
  return health.toLowerCase() + (info.draining ? draining : "");
}

function recordEpochChanges(snapshot) {
  for (const group of snapshot.groups) {
    const last = lastGroups.get(group.id);
    if (last !== undefined && group.epoch > last.epoch) {
      const changes = ["witness", "leader"]
        .filter((role) => last[role] !== group[role])
        .map((role) => `${role} ${last[role]} → ${group[role]}`);
      events = [{ millis: snapshot.millis, group, changes }, ...events].slice(0, MAX_EVENT_COUNT);
    }
    lastGroups.set(group.id, group);
  }
}

function renderSummary(snapshot, traffic) {
  const sumNodes = (getValue) => snapshot.nodes.reduce((sum, node) => sum + getValue(node), 0);
  const { movingCount, bytesToCopy } = snapshot.volumes;
  const figures = [
    ["Requests/s", formatNumber(traffic.requestRate)],
    ["Cache hit rate", `${formatNumber(traffic.hitPercent)} %`],
    ["Live nodes", `${sumNodes((node) => node.info.live)} of ${snapshot.nodes.length}`],
    ["Blob data, all copies", formatBytes(sumNodes((node) => node.liveBytes))],
    ["Free, all nodes", formatBytes(sumNodes((node) => node.freeBytes))],
    ["Repair and balancing", movingCount === 0 ? "idle" : `${movingCount} volumes, ${formatBytes(bytesToCopy)}`],
  ];
  document
    .getElementById("summary")
    .replaceChildren(
      ...figures.map(([name, value]) => createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value))),
    );
}

function renderCharts(nowMillis) {
  const markers = events.map((event) => event.millis);
  const charts = [
    ["Requests/s", ({ traffic }) => [["all", traffic.requestRate], ["status 5xx", traffic.errorRate]]],
    ["Latency, upper bound in ms", ({ traffic }) => [["p99", traffic.p99Millis], ["slowest", traffic.maxMillis]]],
    ["Cache hit rate in %", ({ traffic }) => [["metadata", traffic.hitPercent]]],
    ["Validated reads/s by witness", ({ witnessRates }) => witnessRates],
  ];
  document.getElementById("charts").replaceChildren(
    ...charts.map(([title, getValues]) =>
      createChart(title, history.map((point) => [point.millis, new Map(getValues(point))]), markers, nowMillis),
    ),
  );
}

function compareNames(first, second) {
  return first.info.name.localeCompare(second.info.name, "en", { numeric: true });
}

function renderTables(snapshot) {
  renderTable(
    "groups",
    ["Group", "State", "Epoch", "Leader", "Witness", "Reads/s", "Writes/s", "Size"],
    snapshot.groups.map((group) => [
      group.id,
      createState(group.state, group.state === "open"),
      group.epoch,
      group.leader,
      group.witness,
      formatNumber(group.readsPerSecond),
      formatNumber(group.writesPerSecond),
      formatBytes(group.sizeBytes),
    ]),
  );
  const prefixes = snapshot.gateways.flatMap((gateway) => gateway.hotPrefixes);
  renderTable(
    "prefixes",
    ["Bucket and prefix", "Requests/s, sampled"],
    [...sumByName(prefixes, (row) => row.prefix, (row) => row.requestsPerSecond)]
      .sort(([, first], [, second]) => second - first)
      .slice(0, MAX_TABLE_ROWS)
      .map(([prefix, rate]) => [prefix, formatNumber(rate)]),
  );
  renderTable(
    "users",
    ["Access key", "Session", "A recent prefix", "Requests/s, sampled", "Bytes/s"],
    [...Map.groupBy(snapshot.users, (row) => JSON.stringify(row.user)).values()]
      .map((rows) => {
        const sumField = (name) => rows.reduce((total, row) => total + row[name], 0);
        return {
          ...rows[0],
          cost: sumField("cost"),
          requestsPerSecond: sumField("requestsPerSecond"),
          bytesPerSecond: sumField("bytesPerSecond"),
        };
      })
      .sort((first, second) => second.cost - first.cost)
      .slice(0, MAX_TABLE_ROWS)
      .map((row) => [
        row.user.accessKeyId,
        row.user.sessionName,
        row.prefix,
        formatNumber(row.requestsPerSecond),
        formatBytes(row.bytesPerSecond),
      ]),
  );
  renderTable(
    "events",
    ["Time", "Group", "Epoch", "Change"],
    events
      .slice(0, MAX_TABLE_ROWS)
      .map(({ millis, group, changes }) => [
        new Date(millis).toLocaleTimeString("en-GB"),
        group.id,
        group.epoch,
        changes.join(", ") || "same witness and leader",
      ]),
  );
  renderTable(
    "nodes",
    ["Node", "Zone", "Address", "State", "Groups", "Volumes", "Blob data"],
    snapshot.nodes.toSorted(compareNames).map((node) => [
      node.info.name,
      node.info.zone,
      node.info.ref.address,
      createState(describeState(node), node.info.live),
      node.info.role === "GATEWAY" ? "" : node.groupCount,
      ...(node.info.role === "STORAGE" ? [node.volumeCount, formatBytes(node.liveBytes)] : ["", ""]),
    ]),
  );
}

function renderSnapshot(snapshot) {
  const traffic = computeTraffic(previous ?? snapshot, snapshot);
  const witnessRates = sumByName(snapshot.groups, (group) => group.witness, (group) => group.readsPerSecond);
  previous = snapshot;
  history = history.filter((point) => point.millis > snapshot.millis - WINDOW_MILLIS);
  history.push({ millis: snapshot.millis, traffic, witnessRates });
  recordEpochChanges(snapshot);
  if (snapshot.coordinatorReachable) {
    renderHealth(snapshot.diagnosis.health.toLowerCase(), snapshot.diagnosis.advice);
  } else {
    renderHealth("no coordinator", ["Traffic and groups are current. Nodes and repair are as last reported."]);
  }
  renderSummary(snapshot, traffic);
  renderCharts(snapshot.millis);
  renderTables(snapshot);
}

async function pollSnapshot() {
  await fetchAndRender().finally(() => setTimeout(pollSnapshot, POLL_MILLIS));
}

async function fetchAndRender() {
  // The token is in the fragment, which a browser sends to no server and in no Referer header.
  const headers = { Authorization: `Bearer ${location.hash.slice(1)}` };
  const response = await fetch("snapshot", { headers }).catch(() => undefined);
  if (response?.ok) {
    renderSnapshot(await response.json());
  } else if (response?.status === 401) {
    renderHealth("not authorized", ["Open the whole address that 'tessera status-page' printed."]);
  } else {
    renderHealth("disconnected", ["The 'tessera status-page' process does not answer."]);
  }
}

pollSnapshot();
