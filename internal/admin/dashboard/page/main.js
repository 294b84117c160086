// Polls the view while the page is visible, and draws it.

import { drawLeaders, drawTraffic } from "./charts.js";
import { byId, count, duration, html, unique } from "./dom.js";
import { drawLineTraffic } from "./lines.js";
import { drawLinks } from "./links.js";
import { drawLoad } from "./load.js";

const periodMs = 1000;
const mostNodesNamed = 45;
const mostBacklogsListed = 8;
const nodeTones = { "ready": "good", "catching up": "warn", "not ready": "warn", "unreachable": "bad", "retired": "idle" };

function setVerdict(tone, text) {
  byId("verdict").className = `pill ${tone}`;
  byId("verdict").textContent = text;
}

function drawSummary(view) {
  const led = view.groups.filter((group) => group.leader).length;
  if (led < view.groups.length) setVerdict("bad", "some groups cannot serve");
  else if (view.findings.length > 0) setVerdict("warn", "serving, with faults");
  else setVerdict("good", "healthy");
  byId("findings").replaceChildren(...view.findings.map((finding) =>
    html("li", { class: finding.kind === "leaderless" ? "bad" : "warn" }, finding.text)));

  const nodes = view.nodes.filter((node) => node.state !== "retired");
  const now = view.traffic.at(-1);
  byId("totals").replaceChildren(...Object.entries({
    "nodes ready": `${nodes.filter((node) => node.state === "ready").length} of ${nodes.length}`,
    "groups with a leader": `${led} of ${view.groups.length}`,
    "requests a second": now ? count(now.reads.per_second + now.writes.per_second) : "–",
    "failed a second": now ? count(now.failures) : "–",
    "write p99": now?.writes.per_second ? duration(now.writes.p99_ns) : "–",
  }).map(([name, value]) => html("div", {}, html("dt", {}, name), html("dd", {}, value))));
}

function drawNodes(view) {
  const named = view.nodes.length <= mostNodesNamed;
  byId("nodes-note").textContent = named ? "and how many groups each leads" : "point at one for its name and state";
  const chip = (node) => html("span",
    { class: `node ${nodeTones[node.state]}`, title: `${node.name}: ${node.state}; leads ${node.leads} of its ${node.replicas} groups. ${node.reason ?? ""}` },
    named && [node.name, html("b", {}, String(node.leads))]);
  byId("nodes").replaceChildren(...view.zones.map((zone) => html("div", {},
    html("small", {}, `zone ${zone}`),
    html("div", {}, view.nodes.filter((node) => node.zone === zone).map(chip)))));
}

// drawBacklogs lists the nodes that are behind, the furthest first.
function drawBacklogs(view) {
  const behind = view.nodes.filter((node) => node.backlog).sort((a, b) => b.backlog.bytes - a.backlog.bytes);
  const rows = behind.slice(0, mostBacklogsListed).map((node) =>
    html("li", {}, html("b", {}, node.name), ` ${node.progress}`));
  if (behind.length > rows.length) rows.push(html("li", {}, `and ${behind.length - rows.length} more; see holdfast status`));
  byId("backlogs").replaceChildren(...rows);
}

// drawFaults offers the lab's faults. Outside the lab there are none.
async function drawFaults() {
  const faults = await (await fetch("dashboard/faults")).json();
  byId("lab").hidden = faults.length === 0;
  byId("faults").replaceChildren(...faults.map((fault, number) => {
    const button = html("button", { "aria-pressed": fault.on }, fault.name);
    button.onclick = async () => {
      button.disabled = true;
      const response = await fetch(`dashboard/faults/${number}`, {
        method: fault.on ? "DELETE" : "PUT",
        headers: { Authorization: `Basic ${btoa(`default:${location.hash.slice(1)}`)}` },
      });
      if (!response.ok) alert(await response.text());
      drawFaults();
    };
    return button;
  }));
}

async function refresh() {
  const response = await fetch("dashboard/view.json", { signal: AbortSignal.timeout(10 * periodMs) });
  const view = await response.json();
  for (const list of ["findings", "links", "lines", "elections", "traffic"]) view[list] ??= [];
  view.zones = unique(view.nodes.map((node) => node.zone)).sort();
  view.zoneOf = new Map(view.nodes.map((node) => [node.name, node.zone]));
  for (const draw of [drawSummary, drawLinks, drawLineTraffic, drawNodes, drawBacklogs, drawTraffic, drawLeaders, drawLoad]) draw(view);
}

drawFaults();
for (;;) {
  const period = new Promise((resolve) => setTimeout(resolve, periodMs));
  try {
    if (!document.hidden) await refresh();
    document.body.classList.remove("stale");
  } catch (error) {
    console.error(error);
    document.body.classList.add("stale");
    setVerdict("idle", "no answer from the node behind this page; try another");
  }
  await period;
}
