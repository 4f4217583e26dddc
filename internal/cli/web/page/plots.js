// Throughput and latency, from the nodes' counters since the page was opened, and from their memory before that.

import { byId, colour, duration, fill, pen, short } from "./dom.js";

const spanMs = 15 * 60_000;
const gapMs = 12_000; // no line joins samples that are further apart

/** @typedef {{time: number, reads: number, writes: number}} Sample */
/** @type {Sample[]} */ const rates = [];
/** @type {Sample[]} */ const latencies = [];
/** @type {Map<string, Sample>} each node's last counters */ let counters = new Map();
let lastTime = 0;

/** @param {ClusterNode[]} nodes @param {number} time */
export function showPlots(nodes, time) {
  if (time < lastTime) rates.length = latencies.length = lastTime = 0; // the node's clock was set back
  if (time - lastTime >= 900) sample(nodes, time);
  draw("throughput", rates, short, "read-rate", "write-rate");
  draw("latency", latencies, duration, "read-p99", "write-p99");
}

/** @param {Moment[]} past oldest first */
export function addPast(past) {
  /** @param {Sample[]} samples @param {"rate" | "p99"} figure */
  const prepend = (samples, figure) => samples.unshift(...past.filter((m) => m.time < (samples[0]?.time ?? lastTime))
    .map((m) => ({ time: m.time, reads: m[`read_${figure}`], writes: m[`write_${figure}`] })));
  prepend(rates, "rate");
  prepend(latencies, "p99");
}

/** @param {ClusterNode[]} nodes @param {number} time */
function sample(nodes, time) {
  const rate = { time, reads: 0, writes: 0 };
  const latency = { ...rate };
  const before = counters;
  counters = new Map();
  for (const node of nodes) {
    // A node that did not answer reports zeros, and a restarted one counts from zero again.
    if (node.memory_limit === 0) continue;
    counters.set(node.name, { time, reads: node.reads, writes: node.writes });
    const was = before.get(node.name);
    if (was) {
      rate.reads += Math.max(0, node.reads - was.reads) * 1000 / (time - was.time);
      rate.writes += Math.max(0, node.writes - was.writes) * 1000 / (time - was.time);
    }
    latency.reads = Math.max(latency.reads, node.read_p99);
    latency.writes = Math.max(latency.writes, node.write_p99);
  }
  if (lastTime > 0) rates.push(rate);
  latencies.push(latency);
  lastTime = time;
  for (const samples of [rates, latencies]) {
    while (samples.length > 0 && samples[0].time < time - spanMs) samples.shift();
  }
}

/** @param {number} n @returns {number} the next round number */
function ceiling(n) {
  const power = 10 ** Math.floor(Math.log10(n));
  return power * ([1, 2, 3, 4, 6, 8].find((step) => step * power >= n) ?? 10);
}

/** @param {string} id @param {Sample[]} samples @param {(n: number) => string} format @param {string} readsId @param {string} writesId */
function draw(id, samples, format, readsId, writesId) {
  const canvas = /** @type {HTMLCanvasElement} */ (byId(id));
  const { clientWidth: width, clientHeight: height } = canvas;
  const c = pen(canvas, width, height);
  canvas.dataset.since = String(samples[0]?.time ?? lastTime);
  const left = 50, top = 7, bottom = height - 18;
  const peak = Math.max(0, ...samples.flatMap((s) => [s.reads, s.writes]));
  const most = ceiling(peak || 1);
  const shownMs = Math.min(spanMs, Math.max(1, Math.ceil((lastTime - (samples[0]?.time ?? lastTime)) / 60_000)) * 60_000);
  /** @param {number} time */ const x = (time) => width - (lastTime - time) / shownMs * (width - left);
  /** @param {number} value */ const y = (value) => bottom - value / most * (bottom - top);

  c.font = `11px ${getComputedStyle(canvas).fontFamily}`;
  c.textAlign = "right";
  for (const value of [0, most / 2, most]) {
    c.fillStyle = colour("line");
    c.fillRect(left, Math.round(y(value)), width, 1);
    c.fillStyle = colour("muted");
    if (peak > 0 || value === 0) c.fillText(format(value), left - 8, y(value) + 4);
  }
  c.fillText("now", width, height - 2);
  c.textAlign = "left";
  c.fillText(`${shownMs / 60_000} min ago`, left, height - 2);

  for (const series of /** @type {const} */ (["reads", "writes"])) {
    const line = new Path2D(), area = new Path2D();
    samples.slice(1).forEach((to, i) => {
      const from = samples[i];
      if (to.time - from.time > gapMs) return;
      for (const path of [line, area]) {
        path.moveTo(x(from.time), y(from[series]));
        path.lineTo(x(to.time), y(to[series]));
      }
      area.lineTo(x(to.time), bottom);
      area.lineTo(x(from.time), bottom);
    });
    Object.assign(c, { fillStyle: colour(series), strokeStyle: colour(series), lineWidth: 1.75, lineCap: "round", globalAlpha: 0.09 });
    c.fill(area);
    c.globalAlpha = 1;
    c.stroke(line);
    const last = samples.at(-1);
    fill(byId(series === "reads" ? readsId : writesId), last ? format(last[series]) : "–");
  }
}
