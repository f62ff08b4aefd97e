// Asks for /status.json every second, and shows it.

const STATES = ["computing", "waiting", "learning", "stalled", "spare", "resting", "silent"];
const NAMED = ["learning", "stalled", "silent"];
const show = (id, ...children) => document.getElementById(id).replaceChildren(...children);
const key = (colour, text) => html("span", {}, html("i", { style: `background: var(--${colour})` }), text);

function table(id, heads, rows) {
  const row = (tag, cells) => html("tr", {}, ...cells.map((cell) => html(tag, {}, cell)));
  show(id, row("th", heads), ...rows.map((cells) => row("td", cells)));
}

function badge(text, tone) {
  show("badge", text);
  document.getElementById("badge").className = tone;
  document.title = `instep: ${text}`;
}

function condition(status, figures) {
  if (status.data_lost) return ["data is missing", "bad"];
  if (status.job === null) return ["no job yet", "warn"];
  if (status.recovering) return ["recovering", "warn"];
  if (status.finished) return ["finished", "good"];
  if (status.stopped) return ["stopped", "warn"];
  if (!status.leading) return ["standby", "warn"];
  if (status.store !== null && status.snapshot !== null && !status.stored) return ["the store is incomplete", "warn"];
  if (status.failed_snapshots >= 2) return ["snapshots are failing", "warn"];
  // A job with long steps waits for compute most of the time, and that is no alarm.
  const usual = figures && status.since_step_ms < Math.max(2 * total(figures.mean), 1000);
  return usual ? ["running", "good"] : ["waiting", "warn"];
}

function versions({ hosts, rollout }) {
  const counts = new Map();
  hosts.forEach(({ program_version }) => counts.set(program_version, (counts.get(program_version) ?? 0) + 1));
  const parts = [...counts].map(([version, count]) => `${version ?? "no version"} on ${number(count)} of ${number(hosts.length)} hosts`);
  return [...parts, ...(rollout ? [`${rollout.version} is required`] : [])].join("; ") || "–";
}

function lastRefused({ refused: [last] }) {
  return last ? `${last.host}, ${number(last.ago_ms / 1000)} s ago: ${last.reason}` : "none";
}

function lastMismatch({ last_mismatch: last, mismatches, leading }) {
  if (!last) return leading ? "none" : "only the leader knows";
  const of = mismatches > 1 ? ` (the last of ${number(mismatches)})` : "";
  return `${number(last.ago_ms / 1000, 1)} s ago${of}, in ${last.message}`;
}

function removals({ removals_by_cause: counts }) {
  const commonest = Object.entries(counts).sort((a, b) => b[1] - a[1]);
  return commonest.map(([cause, count]) => `${number(count)} ${cause.replace("_", " ")}`).join(", ") || "none by this coordinator";
}

function scalar([name, points]) {
  const [step, value] = points.at(-1);
  const newest = html("small", {}, `${brief(value, 5)} at step ${number(step)}`);
  const chart = svg("svg", { viewBox: "0 0 560 150", role: "img", "aria-label": name }, ...scalarChart(points));
  return html("section", {}, html("h2", {}, name, " ", newest), chart);
}

function bytes(count) {
  const power = Math.min(Math.floor(Math.log10(Math.max(count, 1)) / 3), 5);
  return `${number(count / 1000 ** power, power > 0 && count < 100 * 1000 ** power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

function tiles(status, figures, rates) {
  const rate = (flow) => (rates ? `${bytes(rates[flow])}/s` : "–");
  const tile = (title, value, note) =>
    html("div", { class: "tile" }, html("small", {}, title), html("b", {}, value), html("small", {}, note));
  const known = (text) => (figures ? text() : "–");
  const ago = figures ? `${number(status.since_commit_ms / 1000, 1)} s ago` : "";
  const agreed = status.agreed > status.committed ? `step ${number(status.agreed)} is agreed` : "";
  const { drift = 0, tie = 0 } = status.removals_by_cause;
  return [
    tile("Committed step", status.recovering ? "–" : number(status.committed), [ago, agreed].filter(Boolean).join("; ")),
    tile("Commit lag", known(() => `${number(status.commit_lag_ms / 1000, 1)} s`), `unsaved steps: ${number(Math.max(status.agreed - status.committed, 0))}`),
    tile("Goodput", known(() => number(figures.goodput, 2)), known(() => `over ${figures.steps} steps`)),
    tile("Mean step", known(() => `${millis(total(figures.mean))} ms`), known(() => `${number(figures.steps_per_s, 1)} a second`)),
    tile("Samples", number(status.samples), known(() => `${number(figures.samples_per_s)} a second`)),
    tile("Members", number(status.members.length), `${number(status.learners.length)} learners`),
    tile("Network", rate("sent"), "sent by all hosts"),
    tile("Store", status.store === null ? "–" : rate("written"), status.store === null ? "there is none" : `written; ${rate("read")} read`),
    tile("Drift", number(drift + tie), "states reloaded"),
    tile("Epoch", number(status.epoch), status.epochs.length ? `since step ${number(status.epochs.at(-1).step)}` : ""),
  ];
}

function grid(status) {
  const ranks = new Map(status.members.map((worker, rank) => [worker, `rank ${rank}, `]));
  const hosts = [...status.hosts].sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  const workers = hosts.flatMap((host) => host.workers);
  const most = Math.max(1, ...hosts.map((host) => host.workers.length));
  const across = Math.min(most, most > 32 ? 16 : 8);
  const element = document.getElementById("grid");
  element.style.setProperty("--across", across);
  element.style.setProperty("--cell", `${workers.length > 2500 ? 6 : workers.length > 600 ? 9 : workers.length > 200 ? 12 : 16}px`);
  element.classList.toggle("named", hosts.length <= 160);

  const block = (host) => {
    const share = host.share === null ? "" : `, with ${number(host.share)} samples a step`;
    const about = `${host.name} at ${host.address}${share}${host.disk_failing ? ", whose disk is failing" : ""}\n${bytes(host.network.sent_bytes)} sent, ${bytes(host.storage.store_written_bytes)} stored`;
    const cell = ([worker, state]) =>
      html("i", { style: `background: var(--${state})`, title: `${ranks.get(worker) ?? ""}${worker}: ${state}\n${about}` });
    const attributes = { class: host.disk_failing ? "host failing" : "host", title: about };
    return html("div", attributes, html("span", {}, share ? `${host.name}: ${number(host.share)}` : host.name), html("div", {}, ...host.workers.map(cell)));
  };
  show("grid", ...hosts.map(block));
  show("fleet-size", `${number(workers.length)} on ${number(hosts.length)}`);
  // A wide fleet's blocks have no room for names, so the hosts that stand out are named here.
  const where = (state) => {
    const names = hosts.filter((host) => host.workers.some((one) => one[1] === state)).map((host) => host.name);
    return NAMED.includes(state) && names.length ? ` on ${names.slice(0, 4).join(", ")}${names.length > 4 ? ", …" : ""}` : "";
  };
  show("states", ...STATES.map((state) => key(state, `${number(workers.filter((one) => one[1] === state).length)} ${state}${where(state)}`)));
}

function render({ status, figures, rates, history }) {
  badge(...condition(status, figures));
  const snapshot = status.snapshot === null ? "no snapshot yet" : `snapshot of step ${number(status.snapshot)}`;
  const job = status.job === null ? "no job yet" : `job ${status.job}, generation ${status.generation}`;
  const store = status.store === null ? "no store" : `store ${status.store}`;
  show("where", `${job}, ${store}, leader ${status.leader ?? "unknown"}, term ${status.term}, ${snapshot}`);
  show("waiting", status.waiting_for ?? (status.leading ? "nothing" : "only the leader knows: open its page"));
  show("survives", status.leading ? status.survives : "only the leader knows");
  show("program", versions(status));
  show("refused", lastRefused(status));
  show("mismatch", lastMismatch(status));
  show("removals", removals(status));
  const refused = status.refused.map((one) => `${one.host} was refused ${number(one.ago_ms / 1000)} s ago: ${one.reason}`);
  show("warnings", ...[...status.warnings, ...refused].map((text) => html("p", {}, text)));
  show("scalars", ...Object.entries(history.scalars).map(scalar));
  show("tiles", ...tiles(status, figures, rates));
  show("goodput", ...goodputChart(history.goodput, history.every_ms));
  show("steps", ...stepChart(history.steps));
  const name = (part) => (part === "void" ? "void attempts" : part);
  show("parts", ...PARTS.map((part) => key(part, `${figures ? millis(figures.mean[part]) : ""} ${name(part)}`)));
  grid(status);
  const straggler = (one) => [one.host, `${one.times} of ${figures.steps}`, `${millis(one.behind_ms)} ms`];
  table("stragglers", ["host", "steps", "behind the first"], (figures?.stragglers ?? []).map(straggler));
  const epoch = (note) => [number(note.epoch), number(note.step), number(note.members), html("div", { title: note.reason }, note.reason)];
  table("epochs", ["epoch", "from step", "members", "why"], status.epochs.slice(-8).reverse().map(epoch));
}

async function refresh() {
  let view = null;
  try {
    const response = await fetch(`status.json${location.search}`, { signal: AbortSignal.timeout(5000) });
    view = await response.json();
  } catch {
    badge("no answer", "bad");
  }
  document.querySelector("main").classList.toggle("stale", !view);
  setTimeout(refresh, 1000);
  if (view) render(view);
}

document.getElementById("timeline").href = `timeline.json${location.search}`;
refresh();
