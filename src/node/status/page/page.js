// Draws /cluster, and /cluster/NODE for the node named after the # of the address.
// Nodes and processes choose their own names, so all that they say is set as text, never as markup.
"use strict";

const REFRESH_MS = 2000;
const PATIENCE_MS = 15000;
const MOST_ROWS = 100;
const MAP_HEIGHT = 310;
const MARKS = { down: "×", slow: "!", full: "F", draining: "d", ok: "" };  // Gravest first.

const $ = (id) => document.getElementById(id);
const count = (number) => (number ?? 0).toLocaleString("en");
const percent = (share) => `${Math.round(100 * share)}%`;
const rate = (bytes) => (bytes === undefined ? "–" : `${size(bytes)}/s`);
const storeUse = (stats) => stats.store_used_bytes / stats.store_capacity_bytes;
const budgetUse = (stats) => stats.inflight_bytes / stats.inflight_budget_bytes;
const queued = (stats) => stats.fetches + stats.queued_pushes;
const chosenNode = () => location.hash.slice(1);

// A measure without a `top` is scaled to the highest node.
const MEASURES = {
  "store use": { of: storeUse, show: percent, top: 1 },
  "budget use": { of: budgetUse, show: percent, top: 1 },
  "sending": { of: (stats) => stats.sent_bytes_per_second, show: rate },
  "receiving": { of: (stats) => stats.received_bytes_per_second, show: rate },
  "queued objects": { of: queued, show: count },
  "waiting calls": { of: (stats) => stats.waiting_calls, show: count },
};

let shown = null;  // The last answers: { cluster, scope }.
let map = {};  // What layOutMap() last made, and for which nodes: { cells, layout }.

function size(bytes = 0) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const power = bytes < 1024 ? 0 : Math.floor(Math.log2(bytes) / 10);
  const scaled = bytes / 1024 ** power;
  return `${scaled.toFixed(power > 0 && scaled < 100 ? 1 : 0)} ${units[power]}`;
}

function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

const nodeLink = (name) => (name ? element("a", { href: `#${name}` }, name) : "–");
const stateOf = (node) => element("b", { className: node.state }, node.state);

function processOf(item) {
  if (item.pid) return `${item.process} (${item.pid})`;
  return item.process ?? `owner ${item.owner}`;
}

// `columns` maps each heading to what gives its cell. Headings that end in # are of numbers.
function fill(table, columns, items, nothing) {
  const cell = (tag, heading, content) =>
    element(tag, { className: heading.endsWith("#") ? "number" : "" }, content);
  const entries = Object.entries(columns);
  const rows = items.map((item) =>
    element("tr", {}, ...entries.map(([heading, of]) => cell("td", heading, of(item)))));
  if (items.length === 0) {
    rows.push(element("tr", {}, element("td", { className: "none", colSpan: entries.length }, nothing)));
  }
  const headings = entries.map(([heading]) => cell("th", heading, heading.replace("#", "")));
  table.replaceChildren(element("tr", {}, ...headings), ...rows);
  return rows;
}

// `parts` maps a class to its share of the bar.
function tile(title, figure, detail, parts) {
  const bar = element("span", { className: "bar" });
  bar.style.visibility = parts ? "visible" : "hidden";
  for (const [className, share] of Object.entries(parts ?? {})) {
    bar.appendChild(element("i", { className })).style.width = `${100 * share || 0}%`;
  }
  return element("div", { className: "tile" }, element("span", {}, title), element("b", {}, figure),
    bar, element("small", {}, detail));
}

function nodesTile({ nodes, states }) {
  const troubles = Object.keys(MARKS).filter((state) => state !== "ok" && states[state] > 0);
  const shares = ["ok", ...troubles].map((state) => [state, states[state] / nodes.length]);
  return tile("Nodes", `${count(nodes.length - states.down)} of ${count(nodes.length)} up`,
    troubles.map((state) => `${count(states[state])} ${state}`).join(", ") || "all are well",
    Object.fromEntries(shares));
}

// None while every object has its copies.
function lackTiles({ objects_lost: lost, objects_short_of_copies: short }) {
  if (!lost && !short) return [];
  const figure = element("b", { className: lost ? "down" : "slow" }, `${count(lost)} lost`);
  return [tile("Objects", figure, `${count(short)} short of copies`)];
}

function catalogTiles({ catalog_away: nodes }) {
  if (!nodes) return [];
  return [tile("Catalog", element("b", { className: "down" }, "away"), `for ${count(nodes)} nodes`)];
}

function drawTiles({ cluster, scope }) {
  const { stats } = scope;
  const first = scope === cluster ? nodesTile(cluster) : tile("Node", stateOf(scope), scope.note);
  if (!stats.store_capacity_bytes) return $("tiles").replaceChildren(first);
  const cache = stats.store_evictable_bytes / stats.store_capacity_bytes;
  $("tiles").replaceChildren(
    first,
    ...catalogTiles(stats),
    ...lackTiles(stats),
    tile(`Store, ${count(stats.objects)} copies`,
      `${size(stats.store_used_bytes)} of ${size(stats.store_capacity_bytes)}`,
      `${size(stats.store_pinned_bytes)} pinned, ${size(stats.store_evictable_bytes)} evictable` +
      (stats.spilled_bytes ? `, ${size(stats.spilled_bytes)} spilled` : "") +
      (stats.datasets ? `; ${size(stats.dataset_bytes)} in ${count(stats.datasets)} copies of datasets` : ""),
      { kept: storeUse(stats) - cache, cache }),
    tile("In flight", size(stats.inflight_bytes),
      `${percent(budgetUse(stats))} of a budget of ${size(stats.inflight_budget_bytes)}`,
      { used: budgetUse(stats) }),
    tile("Receiving", rate(stats.received_bytes_per_second),
      `sending ${rate(stats.sent_bytes_per_second)}`),
    tile("Waiting calls", count(stats.waiting_calls),
      `${count(stats.fetches)} fetches, ${count(stats.queued_pushes)} pushes, ` +
      `${count(stats.waiting_for_room)} for room`));
}

// Pairs of a rack's name and its nodes. Those with no label come last.
function byRack(nodes) {
  const racks = new Map(nodes.map((node) => [node.rack, []]));
  for (const node of nodes) racks.get(node.rack).push(node);
  return [...racks].sort(([a], [b]) => !a - !b || a.localeCompare(b, "en", { numeric: true }));
}

// A row for each rack, or one block if there is only one. Returns the cells by their nodes' names.
function layOutMap(racks) {
  const cells = new Map(racks.flatMap(([, nodes]) => nodes.map(({ node }) => [node, element("a")])));
  $("map").className = racks.length > 1 ? "racks" : "";
  $("map").replaceChildren(...racks.flatMap(([name, nodes]) => [
    element("span", { className: "rack" }, name || "unknown"),
    element("div", { className: "cells" }, ...nodes.map(({ node }) => cells.get(node))),
  ]));
  return cells;
}

function cellSide(racks) {
  const width = $("map").lastChild.clientWidth;
  const longest = Math.max(...racks.map(([, nodes]) => nodes.length));
  const side = racks.length > 1 ? Math.min(width / longest, MAP_HEIGHT / racks.length + 4)
    : Math.sqrt((width * MAP_HEIGHT) / longest);
  return Math.max(10, Math.min(48, Math.floor(side) - 2));
}

// Cells are kept from one drawing to the next, so that a tooltip or a click is not lost.
function drawMap(nodes, measure, valueOf) {
  const top = measure.top ?? Math.max(1, ...nodes.map(valueOf));
  const racks = byRack(nodes);
  const layout = JSON.stringify(nodes.map(({ node, rack }) => [node, rack]));
  if (layout !== map.layout) map = { layout, cells: layOutMap(racks) };
  $("map").style.setProperty("--cell", `${cellSide(racks)}px`);
  nodes.forEach((node) => {
    Object.assign(map.cells.get(node.node), {
      className: `cell ${node.state}${node.node === chosenNode() ? " chosen" : ""}`,
      href: `#${node.node}`,
      title: `${node.node}: ${node.note || measure.show(valueOf(node))}`,
      textContent: MARKS[node.state],
    }).style.setProperty("--level", percent(valueOf(node) / top));
  });
  $("scale").replaceChildren("0", element("i", { className: "ramp" }), measure.show(top));
}

function drawNodes(nodes, valueOf) {
  const rank = (node) => Object.keys(MARKS).indexOf(node.state);
  const listed = nodes
    .filter((node) => node.node.includes($("filter").value) || node.rack === $("filter").value)
    .sort((a, b) => rank(a) - rank(b) || valueOf(b) - valueOf(a))
    .slice(0, MOST_ROWS);
  const rows = fill($("nodes"), {
    "node": (node) => nodeLink(node.node),
    ...(nodes.some((node) => node.rack) && { "rack": (node) => node.rack || "–" }),
    "state": stateOf,
    "store#": ({ stats }) => percent(storeUse(stats)),
    "budget#": ({ stats }) => percent(budgetUse(stats)),
    "in#": ({ stats }) => rate(stats.received_bytes_per_second),
    "out#": ({ stats }) => rate(stats.sent_bytes_per_second),
    "queued#": ({ stats }) => count(queued(stats)),
    "waiting#": ({ stats }) => count(stats.waiting_calls),
  }, listed, "No node has such a name.");
  listed.forEach((node, index) => {
    if (!node.note) return;
    const figures = rows[index].querySelectorAll(".number");
    figures.forEach((figure) => figure.remove());
    rows[index].append(element("td", { className: "note", colSpan: figures.length }, node.note));
  });
}

function drawQuestions({ waits, owners, pins }) {
  fill($("waits"), {
    "for#": (wait) => `${wait.seconds.toFixed(1)} s`,
    "node": (wait) => nodeLink(wait.node),
    "process": processOf,
    "call": (wait) => (wait.objects > 1 ? `${wait.call} of ${count(wait.objects)}` : wait.call),
    "waits for": (wait) => wait.waits_for,
  }, waits, "Nothing is waiting.");
  fill($("owners"), {
    "owner": processOf,
    "runs on": (owner) => nodeLink(owner.owner_node),
    "primary#": (owner) => size(owner.primary_bytes),
    "cache#": (owner) => size(owner.cache_bytes),
    "copies#": (owner) => count(owner.objects),
    "nodes#": (owner) => count(owner.nodes),
  }, owners, "No objects are held.");
  fill($("pins"), {
    "pinned by": processOf,
    "runs on": (pin) => nodeLink(pin.node),
    "views#": (pin) => size(pin.view_bytes),
    "drafts#": (pin) => size(pin.draft_bytes),
  }, pins, "No process holds a view or a draft.");
}

function draw() {
  if (!shown) return;
  const measure = MEASURES[$("measure").value];
  const valueOf = (node) => measure.of(node.stats) || 0;
  $("scope").textContent = shown.scope.node ?? "the whole cluster";
  $("back").hidden = !shown.scope.node;
  drawTiles(shown);
  drawMap(shown.cluster.nodes, measure, valueOf);
  drawNodes(shown.cluster.nodes, valueOf);
  drawQuestions(shown.scope);
}

async function ask(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(PATIENCE_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function refresh() {
  const wanted = chosenNode();
  try {
    const cluster = await ask("cluster");
    const isKnown = cluster.nodes.some((node) => node.node === wanted);
    const scope = isKnown ? await ask(`cluster/${wanted}`) : cluster;
    if (wanted !== chosenNode()) return;
    shown = { cluster, scope };
    draw();
    document.body.className = "";
    $("updated").textContent = `as of ${new Date().toLocaleTimeString("en-GB")}`;
  } catch (error) {
    document.body.className = "stale";
    $("updated").textContent = `the node that serves this page does not answer: ${error.message}`;
  }
}

// A tab that nobody looks at does not keep the cluster answering.
async function keepRefreshing() {
  if (!document.hidden || !shown) await refresh();
  setTimeout(keepRefreshing, REFRESH_MS);
}

$("measure").append(...Object.keys(MEASURES).map((name) => element("option", {}, name)));
$("measure").onchange = $("filter").oninput = window.onresize = draw;
window.onhashchange = refresh;
keepRefreshing();
