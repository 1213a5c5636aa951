// Draws what the manager reports. Names come from users, so text only ever goes in as text nodes.

const HISTORY_MS = 120_000;
const SHORTEST_SPAN_MS = 30_000;
const GAP_MS = 5000;
const PAGE_ROWS = 50;

const $ = (id) => document.getElementById(id);

function el(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

// Numbers

const whole = (n) => Math.round(n).toLocaleString("en");
const brief = (n) => (n >= 100 ? whole(n) : String(Number(n.toPrecision(n >= 1 ? 3 : 2))));
const ms = (n) => (n ? `${brief(n)} ms` : "–");
const speed = (n) => `${size(n)}/s`;
const count = (n, noun) => `${whole(n)} ${noun}${n === 1 ? "" : "s"}`;
const share = (space) => space.used_bytes / (space.capacity_bytes || 1);
const percent = (part) => `${Math.round(100 * part)}%`;

function size(bytes) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${brief(bytes / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

// The next of 1, 2, 5, 10, ... in whatever unit the value is shown in.
function roundUp(value, step) {
  const unit = step ** Math.floor(Math.log(Math.max(value, 1)) / Math.log(step));
  const decade = unit * 10 ** Math.floor(Math.log10(value / unit));
  return decade * [1, 2, 5, 10].find((n) => n * decade >= value);
}

// Charts

const history = [];

function path(className, d) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", "path");
  element.setAttribute("class", className);
  element.setAttribute("d", d);
  return element;
}

// Runs of points, broken where the page was not watching.
function runsOf(height, { points, now, span, gap }) {
  const runs = [];
  points.forEach((point, i) => {
    if (i === 0 || point.time - points[i - 1].time > gap) runs.push([]);
    runs.at(-1).push([100 - (100 * (now - point.time)) / span, 100 - 100 * height(point)]);
  });
  return runs;
}

function recent() {
  const shown = history.at(-1);
  const span = Math.max(SHORTEST_SPAN_MS, shown.time - history[0].time);
  return { points: history, now: shown.time, span, gap: GAP_MS, shown, past: `${whole(span / 1000)} s ago` };
}

// Each line is [label, class, value]. `area` is one more, on a scale of its own from 0 to 100%.
// With `decades`, the scale is logarithmic, so that one spike does not flatten the rest.
function chart(id, { lines, format, step = 1000, area, decades }, series = recent()) {
  const most = Math.max(1, ...lines.flatMap(([, , value]) => series.points.map(value)));
  const top = decades ? 10 ** Math.ceil(Math.log10(most)) : roundUp(most, step);
  const height = (n) => (decades ? Math.max(0, 1 + Math.log10(n / top) / decades) : n / top);
  const svg = document.createElementNS("http://www.w3.org/2000/svg", "svg");
  svg.setAttribute("viewBox", "0 0 100 100");
  svg.setAttribute("preserveAspectRatio", "none");
  svg.append(path("grid", "M0,0H100M0,50H100M0,100H100"));
  const figure = ([label, className, value], text) =>
    el("div", "", el("b", className, text(value(series.shown))), el("span", "quiet", label));
  const figures = el("div", "figures", ...lines.map((line) => figure(line, format)));
  const plot = el("div", "plot", svg, el("span", "top", format(top)),
    el("span", "middle", format(decades ? top / 10 ** (decades / 2) : top / 2)),
    el("span", "past", series.past), el("span", "now", "now"));
  if (area) {
    const closed = runsOf(area[2], series).map((run) => `M${run.join("L")}V100H${run[0][0]}Z`);
    svg.append(path(`area ${area[1]}`, closed.join("")));
    figures.append(figure(area, percent));
    plot.append(el("span", "right", "100%"));
  }
  for (const [, className, value] of lines) {
    const runs = runsOf((point) => height(value(point)), series);
    svg.append(path(className, runs.map((run) => `M${run.join("L")}`).join("")));
  }
  $(id).replaceChildren(figures, plot);
}

function drawCharts({ reads, writes, log, destaged_bytes_per_second: destaged }) {
  const time = performance.now();
  history.push({ time, reads, writes, log, destaged });
  while (history[0].time < time - HISTORY_MS) history.shift();
  chart("latency", {
    format: ms,
    decades: 4,
    lines: [
      ["write p99", "write", (p) => p.writes.p99_ms],
      ["read p99", "read", (p) => p.reads.p99_ms],
      ["write median", "write faint", (p) => p.writes.p50_ms],
    ],
  });
  chart("throughput", {
    format: whole,
    lines: [
      [`writes, ${speed(writes.bytes_per_second)}`, "write", (p) => p.writes.per_second],
      [`reads, ${speed(reads.bytes_per_second)}`, "read", (p) => p.reads.per_second],
    ],
  });
  chart("log", {
    format: speed,
    step: 1024,
    lines: [
      ["written", "write", (p) => p.writes.bytes_per_second],
      ["destaged", "destage", (p) => p.destaged],
    ],
    area: ["full", "fill", (p) => share(p.log)],
  });
}

// Tables

function table(id, empty, items, columns) {
  const row = (tag, cells) => el("tr", "", ...cells.map((cell) => el(tag, "", cell)));
  const rows = items.map((item) => row("td", Object.values(columns).map((cell) => cell(item))));
  $(id).replaceChildren(
    rows.length ? el("table", "", row("th", Object.keys(columns)), ...rows) : el("p", "quiet", empty));
}

function bar(className, space) {
  const level = el("i", "");
  level.style.width = `${100 * share(space)}%`;
  return el("span", `bar ${className}`, level);
}

const gauge = (className, space) =>
  el("span", "", bar(className, space), el("span", "percent", percent(share(space))));

const DISK_COLUMNS = {
  Disk: (disk) => disk.name,
  Host: (disk) => disk.host,
  "Writes/s": (disk) => whole(disk.writes_per_second),
  "Reads/s": (disk) => whole(disk.reads_per_second),
  Data: (disk) => speed(disk.bytes_per_second),
  Mean: (disk) => ms(disk.mean_ms),
};

function drawTables(now) {
  const hits = (cache) => (cache.hits === null ? "-" : `${whole(100 * cache.hits)}%`);
  const isUp = (node) => node.state === "up";
  table("nodes", "No node has joined.", [...now.nodes].sort((a, b) => isUp(a) - isUp(b)), {
    Node: (node) => node.name,
    State: (node) => el("span", node.state, node.state),
    Ping: (node) => ms(node.round_trip_ms),
    Drive: (node) => ms(node.drive_ms),
    Log: (node) => gauge("fill", node.log),
    "Log writes": (node) => speed(node.log.written_bytes_per_second),
    Pool: (node) => gauge("destage", node.pool),
    "Pool writes": (node) => speed(node.pool.written_bytes_per_second),
  });
  const load = (host) => host.reads.per_second + host.writes.per_second;
  const hosts = [...now.hosts].sort((a, b) => a.up - b.up || b.disks - a.disks);
  table("hosts", "No host has joined.", hosts, {
    Host: (host) => host.name,
    Disks: (host) => (host.up ? whole(host.disks) : el("span", "down", "down")),
    "Req/s": (host) => whole(load(host)),
    "Write p99": (host) => ms(host.writes.p99_ms),
    Hits: (host) => hits(host.cache),
  });
  table("images", "No snapshot is in use as an image.", now.images, {
    Image: (image) => image.name,
    "Boots learnt": (image) => whole(image.boots),
    "Warm on": (image) => {
      const share = el("span", "", `${whole(image.warm_on.length)} of ${count(hosts.length, "host")}`);
      share.title = image.warm_on.join(" ");
      return share;
    },
  });
  $("hits").textContent = now.cache.hits === null ? "" : `${hits(now.cache)} of reads stay on hosts`;
  table("busiest", "No disk is in use.", now.busiest, DISK_COLUMNS);
  table("throttled", "No disk is being held back.", now.throttled,
    { ...DISK_COLUMNS, "Held/s": (disk) => el("span", "warning", whole(disk.held_per_second)) });
  $("throttled-count").textContent = now.throttled_disks ? whole(now.throttled_disks) : "";
}

function drawTenants(tenants) {
  const of = (text, most, format) => (most === null ? text : `${text} of ${format(most)}`);
  table("tenants", "", tenants, {
    Tenant: (tenant) => tenant.name,
    Disks: (tenant) => of(whole(tenant.disks), tenant.max_disks, whole),
    Provisioned: (tenant) => of(size(tenant.provisioned_bytes), tenant.quota_bytes, size),
    Stored: (tenant) => (tenant.stored_bytes === null ? "–" : size(tenant.stored_bytes)),
    Read: (tenant) => size(tenant.io.read_bytes),
    Written: (tenant) => size(tenant.io.written_bytes),
    Weight: (tenant) => whole(tenant.weight),
  });
}

const line = (label, text, className = "quiet") =>
  el("p", "", el("span", "", label), el("span", className, text));

function drawSpace(now) {
  const used = (space) => `${size(space.used_bytes)} of ${size(space.capacity_bytes)}`;
  $("space").replaceChildren(
    line("Pool", used(now.pool)), bar("destage", now.pool),
    line("Log", used(now.log)), bar("fill", now.log),
    line("Short of a copy", size(now.degraded_bytes), now.degraded_bytes ? "degraded" : "quiet"),
    line("Repair", now.repaired_bytes_per_second ? speed(now.repaired_bytes_per_second) : "idle"));
}

function outlook({ days_left: days, growth_bytes_per_day: growth }) {
  if (days !== null) return `in ${count(Math.floor(days), "day")}, at ${size(growth)} a day`;
  return growth !== null && growth < 1 ? "never: not growing" : "not known yet";
}

function drawCapacity({ capacity }) {
  const known = (value, format) => (value === null ? "–" : format(value));
  $("capacity").replaceChildren(
    line("Provisioned", known(capacity.provisioned_bytes, size)),
    line("Images", known(capacity.image_bytes, size)),
    line("Desktops", known(capacity.desktop_bytes, size)),
    line("Snapshots", known(capacity.snapshot_bytes, size)),
    line("Garbage", known(capacity.garbage_bytes, size)),
    line("Compression", known(capacity.compression_ratio, (ratio) => `${ratio.toFixed(2)} to 1`)),
    line("Full", outlook(capacity)));
}

function showHealth(text, className) {
  $("health").textContent = text;
  $("health").className = `pill ${className}`;
  document.title = `Millpond: ${text}`;
}

function drawActivity(now) {
  document.body.classList.remove("stale");
  showHealth(now.health, now.health);
  const nodesUp = now.nodes.filter((node) => node.state !== "down").length;
  const hostsUp = now.hosts.filter((host) => host.up).length;
  $("members").textContent = `${nodesUp} of ${count(now.nodes.length, "node")} up · ` +
    `${hostsUp} of ${count(now.hosts.length, "host")} up · ` +
    `${count(now.attached_disks, "disk")} attached`;
  $("problems").replaceChildren(...now.problems.map(({ severity, what, why, action, cause, runbook }) =>
    el("li", cause ? `${severity} effect` : severity, el("b", "", what), " ",
      el("span", "quiet", [why, action, runbook].filter(Boolean).join("; ")))));
  drawCharts(now);
  drawTables(now);
  drawSpace(now);
  drawCapacity(now);
}

// The clone tree. Only what is open is in the document, a page of rows at a time.

let disks = [];
let roots = [];
const opened = new Map(); // by label: how many of its rows are shown

function plant(rows) {
  disks = rows.map(([label, parent, owner, bytes, used]) => ({
    label, parent, children: [],
    note: () => `${size(used)} of ${size(bytes)}${owner ? ` · on ${owner}` : ""}`,
  }));
  const byLabel = new Map(disks.map((disk) => [disk.label, disk]));
  for (const disk of disks.filter(({ parent }) => parent)) {
    if (!byLabel.has(disk.parent)) {
      const children = [];
      const note = () => count(children.length, "clone");
      byLabel.set(disk.parent, { label: disk.parent, parent: disk.parent.split("@")[0], children, note });
    }
  }
  // After resets and renames, a disk can name its own descendant as its origin.
  roots = [];
  for (const item of byLabel.values()) {
    const above = byLabel.get(item.parent);
    let ancestor = above;
    while (ancestor && ancestor !== item) ancestor = ancestor.above;
    if (!ancestor) item.above = above;
    (item.above?.children ?? roots).push(item);
  }
  roots.sort((a, b) => Boolean(b.children.length) - Boolean(a.children.length));
  $("disk-count").textContent = count(disks.length, "disk");
  drawTree();
}

function rowsOf(label, items) {
  const shown = opened.get(label) || PAGE_ROWS;
  const rows = items.slice(0, shown).map(branch);
  if (items.length > shown) {
    const more = el("button", "", `Show more (${whole(items.length - shown)} left)`);
    more.onclick = () => {
      opened.set(label, 2 * shown);
      drawTree();
    };
    rows.push(more);
  }
  return rows;
}

function branch({ label, note, children }) {
  const text = [label, el("span", "quiet", note())];
  if (!children.length) return el("p", "leaf", ...text);
  const details = el("details", "", el("summary", "", ...text));
  // A disk starts open, showing its snapshots, and a snapshot closed.
  details.open = (opened.get(label) ?? Number(!label.includes("@"))) > 0;
  if (details.open) details.append(el("div", "", ...rowsOf(label, children)));
  details.firstChild.onclick = (event) => {
    event.preventDefault();
    opened.set(label, details.open ? 0 : PAGE_ROWS);
    const next = branch({ label, note, children });
    details.replaceWith(next);
    next.firstChild.focus();
  };
  return details;
}

function drawTree() {
  const wanted = $("filter").value.trim().toLowerCase();
  const items = wanted ? disks.filter(({ label }) => label.toLowerCase().includes(wanted)) : roots;
  $("tree").replaceChildren(...(items.length ? rowsOf("", items) : [el("p", "quiet", "No disks.")]));
}

// A hidden page asks for nothing.
async function poll(url, intervalMs, draw, fail) {
  for (;;) {
    while (document.hidden) {
      await new Promise((shown) => document.addEventListener("visibilitychange", shown, { once: true }));
    }
    const pause = new Promise((done) => setTimeout(done, intervalMs));
    const data = await fetch(url, { signal: AbortSignal.timeout(20_000) })
      .then((response) => (response.ok ? response.json() : null))
      .catch(() => null);
    if (data) draw(data);
    else fail();
    await pause;
  }
}

export { $, brief, chart, el, ms, speed, table };

$("filter").oninput = drawTree;
poll("activity.json", 1000, drawActivity, () => {
  document.body.classList.add("stale");
  showHealth("the manager does not answer", "unavailable");
});
poll("disks.json", 10_000, plant, () => {
  $("disk-count").textContent = "out of date";
});
poll("tenants.json", 10_000, drawTenants, () => table("tenants", "Not known just now.", [], {}));
