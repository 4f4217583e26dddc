// The tables that say where the load and the data are.

import { byId, bytes, duration, fill, fillTable, short, whole } from "./dom.js";

const busiestRows = 10;
const mostGateways = 200;

/** @param {Overview} o */
export function showUsage(o) {
  /** @param {number} id @returns {Cell} */
  const place = (id) => {
    const database = o.databases?.find((d) => d.partition.id === id)?.database;
    return [database ? `db ${database}` : String(id), "number"];
  };
  /** @param {Key} key @returns {Cell} */
  const name = (key) => (key.name ? [key.name, "id wrap"] : ["hidden", "muted"]);
  const [hot, large] = [o.hot_keys ?? [], o.large_keys ?? []];
  fillTable("hot", hot.map((key) => [name(key), place(key.partition), [short(key.rate ?? 0), "number"]]), "No key stands out.");
  fillTable("large", large.map((key) => [name(key), [key.type ?? ""], place(key.partition), [bytes(key.bytes ?? 0), "number"]]), "No key of 1 KiB has been found.");
  const hidden = [...hot, ...large].some((key) => !key.name);
  fill(byId("hidden-names"), hidden ? "Names of keys are shown only to an administrator who has logged in, here or with baton status." : "");

  const busiest = o.partitions.filter((p) => p.o || p.k).sort((a, b) => (b.o ?? 0) - (a.o ?? 0) || (b.b ?? 0) - (a.b ?? 0)).slice(0, busiestRows);
  fillTable("busiest", busiest.map((p) => [
    [place(p.i)[0]], [o.nodes?.[p.a]?.name ?? "none"], [short(p.o ?? 0), "number"], [short(p.k ?? 0), "number"], [bytes(p.b ?? 0), "number"],
  ]), "All are empty and idle.");

  const databases = o.databases ?? [];
  byId("databases-card").hidden = databases.length === 0;
  fillTable("databases", databases.map((d) => [
    [String(d.database)], [d.partition.active || "none"], [short(d.partition.rate), "number"], [short(d.keys), "number"],
    [bytes(d.memory_bytes) + (d.memory_limit ? ` of ${bytes(d.memory_limit)}` : ""), "number"],
  ]), "");
  showGateways(o.gateways ?? []);
}

/** @param {Gateway[]} gateways */
function showGateways(gateways) {
  fill(byId("gateway-count"), whole(gateways.length));
  /** @param {Gateway} g */ const errors = (g) => g.unknown + g.unavailable;
  const shown = [...gateways].sort((a, b) => Math.sign(errors(b)) - Math.sign(errors(a))).slice(0, mostGateways);
  fillTable("gateways", shown.map((g) => [
    [g.name, "wrap"], [whole(g.connections), "number"], [short(g.rate), "number"], [duration(g.p99), "number"],
    [whole(errors(g)), errors(g) ? "number bad" : "number"], [duration(g.uptime), "number wide"], [g.version, "number muted wide"],
  ]), "No gateway has a link to the cluster.");
}
