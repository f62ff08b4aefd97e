"""The manual's commands, as written but for addresses and paths, and its links and flags.

test_readme.py runs the README's samples, and the tests in deploy/ those for Slurm and Kubernetes.
"""

import re
import sys
from collections import Counter
from pathlib import Path

import pytest

from harness import INSTEP, wait_until
from harness.cluster import ROOT

PAGES = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), ROOT / "deploy/README.md"])


def samples(page, language):
    return re.findall(rf"```{language}\n(.*?)```", (ROOT / "docs" / page).read_text(), re.DOTALL)


class Operator:
    """Types the manual's commands. Its three control machines are addresses of the cluster's part of loopback."""

    def __init__(self, cluster):
        self.cluster = cluster
        addresses = {port: cluster.free_address() for port in ("2379", "2380", "7000", "7080", "7100")}
        self.subnet = addresses["7000"].rpartition(".")[0]
        self.replacements = {f":{port}": ":" + address.split(":")[1] for port, address in addresses.items()} | {
            "10.0.0.": f"{self.subnet}.",
            "0.0.0.0": "$IP",
            "/etc/instep": str(cluster.dir),
            "/var/lib": f"{cluster.dir}/$NAME",
            "/mnt/local": f"{cluster.dir}/$NAME",
            "/opt/train/.venv/bin": str(Path(INSTEP).parent),
            "/opt/train": str(cluster.dir),
            "%H": "$NAME",
            "my-bucket": "bucket",
            "--min-workers 64": "--min-workers 4",
            "--workers 8": "--workers 2",
        }
        cluster.env["PATH"] = f"{Path(INSTEP).parent}:{ROOT / '.tools/bin'}:{cluster.env['PATH']}"

    def local(self, text):
        return re.sub("|".join(map(re.escape, self.replacements)), lambda found: self.replacements[found[0]], text)

    def start(self, name, script, machine=1):
        env = {"NAME": f"c{machine}", "IP": f"{self.subnet}.{machine}"}
        return self.cluster.spawn(f"{name}-{machine}", ["bash", "-ec", self.local(script)], env, cwd=self.cluster.dir)

    def run(self, script):
        process = self.start("operator", script)
        assert process.wait() == 0, process.output()
        return process.output_since_start()


def test_a_fleet_is_set_up_watched_repaired_and_stopped_as_the_manual_says(cluster):
    token, certificates, etcd, coordinator, init = samples("fleet.md", "sh")
    status, export, timeline = samples("operations.md", "sh")
    replace_member, move, recover = samples("recovery.md", "sh")
    (unit,) = samples("fleet.md", "ini")
    program = samples("../README.md", "python")[0].replace("until=100):", "):\n        __import__('time').sleep(0.05)")
    (cluster.dir / "train.py").write_text(program)
    cluster.s3()
    operator = Operator(cluster)

    operator.run(token + certificates)
    members = [operator.start("etcd", "exec " + etcd, machine) for machine in (1, 2, 3)]
    for machine in (1, 2, 3):
        operator.start("coordinator", "exec " + coordinator, machine)
    wait_until(lambda: operator.start("init", init).wait() == 0, "the job to be created")
    command = re.search(r"ExecStart=(.*?[^\\])\n", unit, re.DOTALL)[1]
    hosts = [operator.start("host", "exec " + command, machine) for machine in (4, 5)]
    wait_until(lambda: "step 5 is saved" in hosts[0].output() + hosts[1].output(), "five steps")

    cluster.env["INSTEP_TOKEN"] = (cluster.dir / "token").read_text().strip()
    wait_until(lambda: "the store has every committed step" in operator.run(status), "the store to be listed")
    operator.run(export + timeline)
    assert all((cluster.dir / name).stat().st_size > 0 for name in ("state.safetensors", "timeline.json"))

    for stranger in (
        "--endpoints http://10.0.0.1:2379",
        "--endpoints https://10.0.0.1:2379 --cacert /etc/instep/etcd-ca.crt",
    ):
        assert operator.start("stranger", f"etcdctl {stranger} --command-timeout 2s put key value").wait() != 0

    members[2].kill()
    start_again = etcd.replace("state new", "state existing").rstrip()
    before, after = re.split(r"# Now start etcd.*\n", replace_member)
    assert operator.start("remove", before, machine=3).wait() == 0
    operator.start("learner", "exec " + start_again, machine=3)
    assert "promoted" in operator.run("\n".join([*before.splitlines()[:2], after]))

    assert "s3://bucket/moved" in operator.run(move)
    assert "Nothing is lost" in operator.run(recover)
    operator.run("instep resize --join 10.0.0.1:7000 --min-workers 2 && instep evict --join 10.0.0.1:7000 c5")
    assert hosts[1].wait() == 0
    operator.run("instep stop --join 10.0.0.1:7000")
    assert hosts[0].wait() == 0


@pytest.mark.own_cores
def test_the_drill_of_the_manual_passes(cluster):
    (cluster.dir / "workloads").symlink_to(ROOT / "workloads")
    drill, _ = samples("drill.md", "sh")
    assert "report.html" in Operator(cluster).run(drill)


@pytest.mark.parametrize("page", ["migrating.md", "data.md", "diloco.md", "trainers.md"])
def test_the_python_samples_run_on_two_workers(cluster, page):
    assert samples(page, "python")
    for sample in samples(page, "python"):
        cluster.finish(cluster.host([sys.executable, "-c", sample], workers=2, cwd=cluster.dir))


def test_a_loss_spike_is_undone_as_the_manual_says(cluster):
    (program,), (commands,) = samples("going-back.md", "python"), samples("going-back.md", "sh")
    (cluster.dir / "train.py").write_text(program)
    spoilt, _, *mended = map(float, re.findall(r"w is (\d+\.\d\d)", Operator(cluster).run(commands)))
    assert spoilt > 1000 and mended == [1, 1]


def test_a_batch_grows_and_data_is_added_as_the_manual_says(cluster):
    (program,), (commands,) = [it for it in samples("data.md", "python") if "--batch" in it], samples("data.md", "sh")
    record = "        open('trained', 'a').write(''.join(f'{step.number} {item}\\n' for item in items))\n"
    (cluster.dir / "train.py").write_text(program.replace("step.advance()\n", "if step.commit():\n    " + record))
    Operator(cluster).run(commands)
    rows = [line.split() for line in (cluster.dir / "trained").read_text().splitlines()]
    assert Counter(int(step) for step, _, _ in rows) == {step: 16 if step <= 50 else 32 for step in range(1, 151)}
    assert Counter(int(step) for step, kind, _ in rows if kind == "book") == dict.fromkeys(range(101, 151), 8)
    assert len({(kind, number) for _, kind, number in rows}) == len(rows)


def test_no_other_page_has_a_sample_that_nothing_runs():
    def pages_with(language):
        return {page.stem for page in ROOT.glob("docs/*.md") if samples(page.name, language)}

    assert pages_with("sh") == {"fleet", "operations", "recovery", "drill", "going-back", "groups", "data"}
    assert pages_with("python") == {"migrating", "data", "diloco", "trainers", "going-back", "groups"}


def test_every_flag_in_the_manual_exists(cluster):
    commands = re.findall(r"^  (\w+)  ", cluster.command("--help").stdout, re.MULTILINE)
    helps = {command: cluster.command(command, "--help").stdout for command in commands}
    for page in PAGES:
        for span in re.findall(r"(?<!`)`((?:instep |--)[^`\n]*)`", page.read_text()):
            known = helps[span.split()[1]] if span.startswith("instep") else "".join(helps.values())
            flags = set(re.findall(r"--[a-z-]+", span.split('"')[0])) - {"--rdzv-endpoint", "--nnodes"}
            assert flags <= set(re.findall(r"--[a-z-]+", known)), f"{page.name}: {span}"


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_every_link_leads_somewhere(page):
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
        target = page.parent / path if path else page
        assert target.exists(), path
        if anchor:
            headings = re.findall(r"^#+ (.*)", target.read_text(), re.MULTILINE)
            assert anchor in [re.sub(r"[^\w -]", "", it.lower()).replace(" ", "-") for it in headings], (path, anchor)


def test_every_make_target_in_the_manual_exists():
    targets = {target for page in PAGES for target in re.findall(r"`make ([\w-]+)", page.read_text())}
    assert "test" in targets and targets <= set(
        re.findall(r"^([\w-]+):", (ROOT / "Makefile").read_text(), re.MULTILINE)
    )


def known_issues():
    return re.findall(r"^- .*", (ROOT / "README.md").read_text().split("\n## Known issues\n")[1], re.MULTILINE)


def test_every_known_bug_has_an_expected_failure_or_says_that_it_has_none():
    expected = ""
    for path in [*ROOT.glob("crates/**/*.rs"), *ROOT.glob("tests/test_*.py")]:
        items = [item for item in path.read_text().split("\n\n") if re.search(r"#\[should_panic|mark\.xfail", item)]
        expected += "".join(f"{path} {item}" for item in items)
    bugs = [bug for bug in known_issues() if not re.search(r"no test|\(\d+\)", bug)]
    named = {bug: re.findall(r"bugs/[\w-]+\.md|tests/[\w/]+\.(?:py|rs)", bug) for bug in bugs}
    assert bugs and [bug for bug in bugs if not any(file in expected for file in named[bug])] == []


def test_the_known_issues_name_exactly_the_scenarios_that_are_expected_to_fail():
    listed = re.findall(r"^\d+", (ROOT / "tests/attacks/open_bugs.txt").read_text(), re.MULTILINE)
    assert set(re.findall(r"\((\d+)\)", "".join(known_issues()))) == set(listed)
