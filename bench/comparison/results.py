"""The record of a comparison, as JSON, as a table and as plots."""

from __future__ import annotations

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path
from statistics import median

from .rows import Metrics

# Every run's value: by row, metric and peer.
Samples = dict[str, dict[str, dict[str, list[float]]]]

COLOURS = {
    "head": "#0072b2",
    "baseline": "#56b4e9",
    "before-redesign": "#009e73",
    "ceph": "#d55e00",
}
COLUMNS = 3


@dataclass
class Run:
    row: str
    peer: str
    metrics: Metrics = field(default_factory=dict)
    error: str = ""


@dataclass
class Results:
    about: dict[str, str]
    runs: list[Run] = field(default_factory=list)  # in the order in which they ran

    def save(self, file: Path) -> None:
        file.write_text(json.dumps(asdict(self), indent=1) + "\n")

    @staticmethod
    def load(file: Path) -> Results:
        saved = json.loads(file.read_text())
        return Results(saved["about"], [Run(**run) for run in saved["runs"]])

    def samples(self) -> Samples:
        rows: Samples = {}
        for run in self.runs:
            for metric, value in run.metrics.items():
                peers = rows.setdefault(run.row, {}).setdefault(metric, {})
                peers.setdefault(run.peer, []).append(value)
        return rows

    def table(self) -> str:
        """Markdown, with each median and its range."""
        peers = list(dict.fromkeys(run.peer for run in self.runs))
        lines = [["Row", "Figure", *peers], ["---"] * (2 + len(peers))]
        for row, metrics in self.samples().items():
            for metric, values in metrics.items():
                lines.append([row, metric, *(spread(values.get(peer, [])) for peer in peers)])
        failures = [f"\nFailed: {r.row} on {r.peer}: {r.error}\n" for r in self.runs if r.error]
        return "".join([f"| {' | '.join(cells)} |\n" for cells in lines] + failures)

    def plot(self, folder: Path) -> None:
        for row, metrics in self.samples().items():
            plot_row(row, metrics, folder / f"{row.replace(':', '-')}.png")


def number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def spread(values: list[float]) -> str:
    if len(values) <= 1:
        return "".join(map(number, values))
    return f"{number(median(values))} ({number(min(values))} to {number(max(values))})"


def plot_row(row: str, metrics: dict[str, dict[str, list[float]]], file: Path) -> None:
    """A panel for each metric: a bar for each peer's median, and a dot for each run."""
    from matplotlib.figure import Figure

    columns = min(COLUMNS, len(metrics))
    lines = -(-len(metrics) // columns)
    figure = Figure(figsize=(4.2 * columns, 1.8 * lines + 0.4), layout="constrained")
    figure.suptitle(row)
    for index, (metric, peers) in enumerate(metrics.items()):
        axes = figure.add_subplot(lines, columns, index + 1)
        axes.set_title(metric, fontsize=10)
        for peer, values in peers.items():
            axes.barh(peer, median(values), color=COLOURS.get(peer, "#999999"))
            axes.plot(values, [peer] * len(values), "k.")
            axes.annotate(f"  {number(median(values))}", (max(values), peer), va="center")
        axes.invert_yaxis()
        axes.margins(x=0.3)
        axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(file, dpi=110)
