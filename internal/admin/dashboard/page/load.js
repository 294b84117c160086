// Where the load and the data lie: by group, by slot and, for a viewer who has the right, by key.

import { drawLegend } from "./charts.js";
import { byId, count, html } from "./dom.js";

const mostRows = 8;
const kinds = [{ name: "reads", colour: "var(--reads)" }, { name: "writes", colour: "var(--writes)" }];

// The password is kept only here, and is gone when the page is.
let authorization = "";
let examples = {};

const total = (load) => load.reads_per_second + load.writes_per_second;

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${+(bytes / 1024 ** power).toFixed(1)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

function fillTable(id, headings, rows) {
  const row = (tag, cells) => html("tr", {}, cells.map((cell) => html(tag, {}, cell)));
  byId(id).replaceChildren(...rows.length ? [row("th", headings), ...rows.map((cells) => row("td", cells))] : []);
}

export function drawLoad(view) {
  const groups = view.groups.toSorted((a, b) => total(b) - total(a));
  const most = Math.max(1, ...groups.map(total));
  const bars = (group) => html("div", { class: "bars" }, kinds.map((kind) =>
    html("i", { style: { width: `${100 * group[`${kind.name}_per_second`] / most}%`, background: kind.colour } })));
  fillTable("group-load", ["group", "leader", "slots", "keys", "size", "a second", ""], groups.map((group) => [
    String(group.id), group.leader, group.size ? count(group.size.slots) : "–", group.size ? count(group.size.keys) : "–",
    group.size?.measured ? size(group.size.bytes) : "–", count(total(group)), bars(group)]));
  fillTable("hot-slots", ["hottest slots", "group", "a second", authorization && "one of its keys"],
    (view.hot_slots ?? []).slice(0, mostRows).map((hot) => [String(hot.slot), String(hot.group), count(total(hot)), examples[hot.slot]]));
  drawLegend("load", kinds);
  if (authorization) drawKeys().catch(console.error);
}

async function drawKeys() {
  // Without "omit", a wrong password would open the browser's own dialog.
  const response = await fetch("dashboard/keys.json", { headers: { Authorization: authorization }, credentials: "omit" });
  const keys = response.ok ? await response.json() : {};
  byId("keys-refusal").textContent = response.ok ? "" : await response.text();
  byId("keys-login").hidden = response.ok;
  if (!response.ok) authorization = "";
  examples = keys.examples ?? {};
  fillTable("hot-keys", ["a second", "slot", "hottest keys"],
    (keys.hottest ?? []).slice(0, mostRows).map((key) => [count(total(key)), String(key.slot), key.key]));
  fillTable("large-keys", ["size", "type", "largest keys"],
    (keys.largest ?? []).slice(0, mostRows).map((key) => [size(key.bytes), key.type, key.key]));
}

byId("keys-login").onsubmit = (event) => {
  event.preventDefault();
  const { user, password } = event.target.elements;
  const bytes = new TextEncoder().encode(`${user.value || "default"}:${password.value}`);
  authorization = `Basic ${btoa(String.fromCharCode(...bytes))}`;
  password.value = "";
  drawKeys();
};
