"""Draw journal/runs/scaling.svg from the `scale-*` runs that journal/runs/performance.md reports."""

import math
from pathlib import Path
from statistics import median

STEP_MS = {
    8: (314.4, 314.4, 315.8),
    32: (317.8, 315.2, 316.9),
    128: (318.2, 315.0, 317.8),
    512: (321.3, 318.6, 327.7),
    2048: (611.7, 541.9, 634.7),
}
LEADER_CORES = {
    8: (0.059, 0.054, 0.051),
    32: (0.079, 0.070, 0.076),
    128: (0.079, 0.064, 0.080),
    512: (0.172, 0.145, 0.173),
    2048: (0.244, 0.238, 0.211),
}


def panel(left: int, title: str, runs: dict[int, tuple[float, float, float]], top: float, digits: int) -> list[str]:
    def text(x: float, y: float, words: str, anchor: str = "middle") -> str:
        return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}">{words}</text>'

    def height(value: float) -> int:
        return round(240 - 200 * value / top)

    parts, points = [text(left + 170, 22, title), text(left + 170, 282, "workers, all on one 32-core machine")], []
    for value in (0, top / 2, top):
        parts.append(f'<path d="M{left} {height(value)}h340" stroke="#ddd"/>')
        parts.append(text(left - 6, height(value) + 4, f"{value:g}", "end"))
    for workers, values in runs.items():
        x, middle = round(left + 20 + 37 * math.log2(workers / 8)), median(values)
        points.append(f"{x},{height(middle)}")
        parts += [f'<circle cx="{x}" cy="{height(value)}" r="3" fill="#2563eb"/>' for value in values]
        parts += [text(x, 260, str(workers)), text(x, height(max(values)) - 9, f"{middle:.{digits}f}")]
    return [*parts, f'<polyline points="{" ".join(points)}" fill="none" stroke="#2563eb" stroke-width="2"/>']


if __name__ == "__main__":
    lines = [
        '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 820 295" font-family="sans-serif" font-size="13">',
        '<rect width="820" height="295" fill="white"/>',
        *panel(50, "Median step in ms, of which 300 are compute", STEP_MS, 700, 0),
        *panel(460, "The leader's load, in cores", LEADER_CORES, 0.3, 2),
        "</svg>\n",
    ]
    Path("journal/runs/scaling.svg").write_text("\n".join(lines))
