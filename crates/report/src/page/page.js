// The page, from `report` (as in report.json) and `series`.

const FAULT_COLORS = {
  kill: "#d1495b", vanish: "#c93030", power_loss: "#a1408a", old_disk: "#8c5e34", pause: "#8659d6", stall: "#b07ad9",
  slow: "#b8960c", cut: "#e06c1f", cut_link: "#e8955a", disk_full: "#77703a", notice: "#3d8fb0", join: "#2e9e5b",
  mismatch: "#d6409f", outage: "#5a6b8c", damage: "#7a4b4b", throttle: "#9aa30f", cut_control: "#c9893a",
};
const PHASES = [
  ["compute", "Compute", "the median worker"],
  ["stragglers", "Stragglers", "until the last one is ready"],
  ["commit", "Commit", "last round, resizes, any wait for saving"],
  ["delivery", "Delivery", "from apply to the next offer"],
  ["restart", "Restarts", "refused tries"],
];
const PROMISES = {
  one_of_each: "Promise 1", saved: "Promise 2", same_state: "Promise 3", mismatch: "Promise 4", one_epoch: "Promise 5",
  progress: "Progress", evidence: "Evidence",
};

const number = (value, decimals = 0) =>
  value.toLocaleString("en", { minimumFractionDigits: decimals, maximumFractionDigits: decimals });
const ms = (value) => (value >= 1000 ? `${number(value / 1000, 2)} s` : `${number(value, value < 100 ? 1 : 0)} ms`);
const mib = (value) => (value >= 1024 ? `${number(value / 1024, 1)} GiB` : `${number(value, value < 10 ? 2 : 0)} MiB`);
const counted = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;
const faultName = (fault) => `${fault.do} ${fault.target}${fault.undo ? ", undone" : ""}`;
const keyed = (color, text) => el("span", {}, el("i", { class: "key", style: `background:${color}` }), text);
const note = (text) => el("p", { class: "note" }, text);
const card = (title, ...children) => el("section", {}, el("h2", {}, title), ...children);
const folded = (title, ...children) => el("section", {}, el("details", {}, el("summary", {}, title), ...children));

function table(headings, rows, kind = "") {
  const row = (tag, cells) => el("tr", {}, cells.map((cell) => el(tag, {}, cell)));
  return el("table", { class: kind }, headings && row("th", headings), rows.map((cells) => row("td", cells)));
}

function header() {
  const broken = report.violations.length + report.violations_left_out, { workload, program } = report;
  const verdict = report.passed
    ? `✓ Passed: ${program ? "no check failed" : "no promise was broken"}, and the job never hung`
    : `✕ Failed: ${counted(broken, "violation")}, ${counted(report.errors.length, "error")}`;
  const facts = workload && [
    `${counted(workload.fleet.hosts, "host")} of ${workload.fleet.workers_per_host.join(", ")}`,
    counted(workload.fleet.coordinators, "coordinator") + (workload.fleet.store ? " and a store" : ""),
    ...(program ? [program.command.join(" ")] : [
      `${counted(workload.model.tensors, "tensor")}, ${mib(workload.model.bytes / 2 ** 20)}`,
      `${number(workload.step.compute_ms)} ms of compute`,
    ]),
    `seed ${workload.seed}`,
  ];
  return el("header", {}, el("div", { class: report.passed ? "verdict" : "verdict failed" }, verdict),
    el("h1", {}, workload?.about || "instep drill"), facts && el("p", {}, facts.join("  ·  ")));
}

function problems() {
  const rows = [
    ...report.violations.map((it) => [PROMISES[it.promise], it.step == null ? "" : `step ${it.step}`, it.message]),
    ...report.errors.map((message) => ["Drill", "", el("span", { style: "white-space:pre-wrap" }, message)]),
  ];
  return !report.passed && el("section", { class: "failed" }, el("h2", {}, "What went wrong"), table(null, rows, "words"));
}

function tiles() {
  const tile = (name, value, more) =>
    el("div", { class: "tile" }, el("span", { class: "note" }, name), el("b", {}, value), el("span", { class: "note" }, more));
  const { stall_ms: stall, admit_s: admit, step_ms: step, first_commit_s: first } = report;
  return el("div", { class: "tiles" },
    tile(report.calm_pace ? "Goodput, of the calm pace" : "Goodput", report.goodput == null ? "–" : number(report.goodput, 3), `${counted(report.steps, "step")} in ${number(report.duration_s)} s`),
    tile("Steps a second", number(report.steps_per_s, 2), `${number(report.reports_per_s)} reports/s`),
    tile("Median step", ms(step.p50), `p99 ${ms(step.p99)}`),
    tile("Median stall", stall.count ? ms(stall.p50) : "–", stall.count ? `worst ${ms(stall.max)}` : "no faults"),
    tile("Epochs", number(report.epochs), `${number(report.healthy_removed)} healthy removed, ${counted(report.reloads, "reload")}${report.replays ? `, ${counted(report.replays, "replay")}` : ""}`),
    tile("Median commit lag", ms(report.commit_lag_ms.p50), `p99 ${ms(report.commit_lag_ms.p99)}`),
    tile("Joiner admitted in", admit.count ? ms(admit.p50 * 1000) : "–",
      admit.count ? `worst ${ms(admit.max * 1000)}` : first == null ? "" : `first commit in ${ms(first * 1000)}`));
}

function overTime() {
  const { steps, able, goodput } = series, duration = report.duration_s;
  const marks = report.stalls.map((it) => ({
    at: it.at_s, color: FAULT_COLORS[it.do], hollow: it.undo, title: `${faultName(it)}: ${ms(it.stall_ms)}`,
  }));
  const describe = (at) => {
    const point = steps.find((it) => it.at_s >= at), smooth = goodput.find(([then]) => then >= at);
    const near = report.stalls.filter((it) => Math.abs(it.at_s - at) < duration / 200).slice(0, 5);
    return [
      point ? `${number(at, 1)} s: step ${point.step}, epoch ${point.epoch}` : `${number(at, 1)} s: no more commits`,
      point && `${counted(point.members, "member")}, ${ms(point.step_ms)}`,
      smooth && `goodput ${number(smooth[1], 3)}`,
      ...near.map((it) => `${faultName(it)}: stall ${ms(it.stall_ms)}`),
    ].filter(Boolean).join("\n");
  };
  const plot = (title, more, height, most, layers) =>
    [el("h3", {}, `${title} `, el("span", {}, more)), chart({ height, duration, most, layers, marks, describe })];
  const each = (value) => stairsUpTo(steps.map((point) => [point.at_s, value(point)]));
  const stacked = PHASES.map(([name], index) => ({
    color: `var(--${name})`, area: true,
    points: each((point) => PHASES.slice(0, index + 1).reduce((sum, [part]) => sum + point.phases[`${part}_ms`], 0)),
  })).reverse();
  // One blackout would flatten every other step, so the scale stops a few times above the median.
  const longest = Math.min(report.step_ms.max, 4 * report.step_ms.p50);
  const kinds = [...new Set(report.stalls.map((it) => it.do))];
  return card("Over time",
    el("div", { class: "legend" }, kinds.map((kind) => keyed(FAULT_COLORS[kind], kind)), kinds.length > 0 && el("span", {}, "○ undone")),
    goodput.length > 0 && plot("Goodput", "a few steps at a time", 150, 1, [{ points: stairsUpTo(goodput), color: "var(--main)" }]),
    plot("Members", "against workers able to work, shaded", 150, Math.max(...able.map(([, count]) => count), ...steps.map((it) => it.members)), [
      { points: stairsFrom(able, duration), color: "var(--able)", area: true },
      { points: each((point) => point.members), color: "var(--main)" },
    ]),
    plot("Step time", longest < report.step_ms.max ? `ms; the longest, ${ms(report.step_ms.max)}, is cut off` : "ms", 200, longest,
      [{ points: each((point) => point.step_ms), color: "var(--line)", area: true }, ...stacked]),
    el("div", { class: "legend" }, PHASES.map(([name, title]) => keyed(`var(--${name})`, title))));
}

function stepTime() {
  const spent = (name) => report.step_phases[`${name}_ms`], total = PHASES.reduce((sum, [name]) => sum + spent(name), 0);
  const part = ([name]) => el("i", { style: `flex:${spent(name)};background:var(--${name})` });
  const row = ([name, title, meaning]) => [
    el("span", {}, keyed(`var(--${name})`, title), el("span", { class: "note" }, ` ${meaning}`)),
    ms(spent(name)), `${number((100 * spent(name)) / (total || 1), 1)}%`,
  ];
  return card("Where a step’s time goes", note(`The mean step of ${ms(total)}, faults included, as each worker timed it on its own clock.`),
    el("div", { class: "bar" }, PHASES.map(part)), table(null, PHASES.map(row)));
}

function environment() {
  const { slowest_host: host, cpu_steal: steal, plan_hit_rate: planned, store, resume_s: resume, bytes, calm_pace: calm, program } = report;
  const percent = (share) => `${number(100 * share, 1)}%`;
  const rows = [
    calm && ["Calm pace", `${number(calm.samples_per_s, 1)} samples a second from ${counted(calm.workers, "worker")}: a median step of ${ms(calm.step_ms)} before the schedule`],
    report.time_in_steps != null && ["In steps", `${percent(report.time_in_steps)} of the able workers’ time`],
    program?.start_s.count > 0 && ["Until the program calls join", `${ms(program.start_s.p50 * 1000)}; worst ${ms(program.start_s.max * 1000)}`],
    program?.catch_up_s.count > 0 && ["From then to its first step", `${ms(program.catch_up_s.p50 * 1000)}; worst ${ms(program.catch_up_s.max * 1000)}`],
    bytes && ["Network", `${mib(bytes.sent / 2 ** 20)} sent, ${mib(bytes.sent_per_step / 2 ** 20)} a step`],
    host && ["Slowest host", `${host.name}: last to be ready in ${percent(host.last_in)} of steps, by ${ms(host.late_ms)}`],
    steal && ["CPU steal", `${percent(steal.mean)}; at worst ${percent(steal.worst)}, on machine ${steal.worst_machine}`],
    planned != null && ["Last round planned", `in ${percent(planned)} of steps`],
    store && ["Store", `${number(store.puts_per_s, 1)} puts a second, ${mib(store.bytes_put / 2 ** 20)} put, ${mib(store.bytes_got / 2 ** 20)} got, ${mib(store.bytes_held / 2 ** 20)} held at most`],
    !store && bytes?.stored > 0 && ["Store", `${mib(bytes.stored / 2 ** 20)} put by the hosts`],
    resume != null && ["Resumed from the store alone", `in ${ms(resume * 1000)}`],
  ];
  return card("Machines and store", table(null, rows.filter(Boolean), "words"));
}

function stalls() {
  const bar = (it, value, opacity) =>
    el("i", { style: `width:${(100 * value) / (report.stall_ms.max || 1)}%;background:${FAULT_COLORS[it.do]};opacity:${opacity}` });
  const row = (it) => [
    faultName(it), number(it.count), ms(it.median_ms), ms(it.worst_ms),
    el("div", { class: "range" }, bar(it, it.worst_ms, 0.3), bar(it, it.median_ms, 1)),
  ];
  return card("Stalls by kind of fault", note("The longest gap between commits from 1 s before to 5 s after, less the median gap."),
    report.stalls.length ? table(["", "times", "median", "worst", ""], report.stalls_by_kind.map(row)) : "No fault was applied.");
}

function runtime() {
  const roles = { leader: "Leader", standbys: "Standbys", etcd: "etcd", agents: "Agents", total: "All" };
  const rows = Object.entries(roles).map(([role, title]) => [title, report.runtime[role]]).filter(([, it]) => it.peak_mib)
    .map(([title, it]) => [title, number(it.cpu_cores, 2), mib(it.peak_mib), mib(it.largest_process_mib)]);
  const start = report.first_commit_s == null ? "Nothing was committed." : `The first commit came ${ms(report.first_commit_s * 1000)} after launch.`;
  return card("What the runtime used", note(start), table(["", "cores", "peak memory", "largest process"], rows));
}

function checked() {
  const it = report.checked;
  if (report.program) {
    const parts = ({ checked, unchecked }) => [checked && `Checked: ${checked}.`, unchecked && `Not checked: ${unchecked}.`];
    const rows = report.program.promises.map((one) => [PROMISES[one.promise], parts(one).filter(Boolean).join(" ")]);
    return card("What was checked", note(`From the records of ${counted(it.histories, "worker")} alone.`), table(null, rows, "words"));
  }
  const rows = [
    ["Results worked out to the bit", `${number(it.results)} of ${number(it.steps)}`],
    it.uncommitted_steps > 0 && ["The same, of steps that were not committed", `${number(it.uncommitted_results)} of ${number(it.uncommitted_steps)}`],
    ["Receipts matched to samples and cursors", number(it.receipts)],
    ["Admissions whose state was compared", number(it.admissions)],
    ["Replayed updates", number(it.replayed_updates)],
    ["Mismatch errors", number(it.mismatches)],
    it.early_results > 0 && ["Results from wait", number(it.early_results)],
    it.recomputed > 0 && ["Lost contributions recomputed", number(it.recomputed)],
  ];
  return card("What was checked", note(`From the records of ${counted(it.histories, "worker")} alone.`), table(null, rows.filter(Boolean)));
}

function lists() {
  const fault = (it) => [faultName(it), `${number(it.at_s, 2)} s`, ms(it.stall_ms), [it.how, ...it.names].filter(Boolean).join(", ")];
  const epoch = (it) => [number(it.epoch), number(it.step), number(it.members), it.reason];
  return [
    report.unchecked_count > 0 && folded(`Could not be checked (${report.unchecked_count})`, table(null, report.unchecked.map((it) => [it]), "words")),
    report.stalls?.length > 0 && folded(`Faults that were applied, and undone (${report.stalls.length})`, table(["", "at", "stall", ""], report.stalls.map(fault), "words")),
    report.epoch_changes?.length > 0 && folded("Epochs, in the leader’s words", table(["epoch", "step", "members", "reason"], report.epoch_changes.map(epoch), "words")),
  ];
}

const pair = (...cards) => el("div", { class: "pair" }, cards);
const figures = series ? [tiles(), overTime(), pair(stepTime(), stalls()), pair(checked(), runtime()), environment()] : [checked()];
document.querySelector("main").replaceChildren(...[header(), problems(), ...figures, ...lists()].filter(Boolean));
document.body.append(el("div", { id: "tip" }));
