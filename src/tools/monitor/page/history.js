// Plots the history of the disk that the address names after its "#".

import { $, chart, el, ms, speed, brief, table } from "./page.js";

const LONGEST_STEP_MS = 300_000;
const WORST_ROWS = 10;
const CHARTS = ["past-latency", "past-requests", "past-data"];

const p99 = (period) => Math.max(period.read_p99_ms, period.write_p99_ms);
const when = (time) =>
  new Date(time).toLocaleString("en-GB", { weekday: "short", day: "numeric", hour: "2-digit", minute: "2-digit" });

function draw(periods, span) {
  // Each period is a level line, so that one between two idle ones shows too.
  const points = periods.flatMap((period) =>
    [0, period.seconds - 1].map((second) => ({ ...period, time: 1000 * (period.start + second) })));
  const worst = periods.toSorted((a, b) => p99(b) - p99(a)).slice(0, WORST_ROWS);
  const now = Math.max(Date.now(), points.at(-1).time);
  const series = { points, now, span, gap: LONGEST_STEP_MS, shown: worst[0], past: when(now - span) };
  const plot = (id, read, write, options) =>
    chart(id, { ...options, lines: [["writes", "write", write], ["reads", "read", read]] }, series);
  $("past-note").textContent = `figures are of the worst period, ${when(1000 * worst[0].start)}`;
  const rate = (field) => (period) => period[field] / period.seconds;
  plot(CHARTS[0], (p) => p.read_p99_ms, (p) => p.write_p99_ms, { format: ms, decades: 4 });
  plot(CHARTS[1], rate("reads"), rate("writes"), { format: brief });
  plot(CHARTS[2], rate("read_bytes"), rate("written_bytes"), { format: speed, step: 1024 });
  table("past-worst", "", worst, {
    "Worst periods": (p) => when(1000 * p.start),
    Host: (p) => p.hosts.join(", "),
    "Write p99": (p) => ms(p.write_p99_ms),
    "Read p99": (p) => ms(p.read_p99_ms),
    Slowest: (p) => ms(p.slowest_ms),
    "Waited for": (p) => [p.cause ?? "–", p.machine].filter(Boolean).join(" on "),
  });
}

let asked = 0;

async function show() {
  const disk = new URLSearchParams(location.hash.slice(1)).get("disk");
  const mine = ++asked;
  const say = (text) => {
    for (const id of [...CHARTS, "past-note"]) $(id).replaceChildren();
    $("past-worst").replaceChildren(el("p", "quiet", text));
  };
  $("past").classList.remove("plotted");
  if (!disk) return say("Name a disk to see its last week.");
  $("past-disk").value = disk;
  try {
    const response = await fetch(`history.json?${new URLSearchParams({ disk })}`);
    if (!response.ok) throw new Error(await response.text());
    const { periods } = await response.json();
    if (mine !== asked) return;
    const span = 3_600_000 * $("past-span").value;
    const within = periods.filter((period) => 1000 * period.start >= Date.now() - span);
    if (!within.length) return say(`No request of ${disk} is on record for that time.`);
    $("past").classList.add("plotted");
    draw(within, span);
  } catch (error) {
    if (mine === asked) say(error.message);
  }
}

$("past-disk").onkeydown = ({ key, target }) => {
  if (key !== "Enter") return;
  window.history.replaceState(null, "", `#${new URLSearchParams({ disk: target.value.trim() })}`);
  show();
};
$("past-span").onchange = show;
window.onhashchange = show;
show();
