import os, re, subprocess, sys, time
from pathlib import Path
B = os.environ.get('B', '../shared/checks/speed/bandwidth.py')
def sh(c, env={}):
    try: r = subprocess.run(c, shell=True, env=os.environ | env, capture_output=True, text=True, timeout=60)
    except subprocess.TimeoutExpired: return 'timeout'
    return r.stdout + r.stderr
def one(mib, h, w, cores, rt='instep', bucket=4, **env):
    steps = min(100, max(5, 3072 // mib))
    if rt != 'instep': steps = max(4, steps // 2)
    o = sh(f'taskset -c 0-{cores-1} .venv/bin/python {B} --mib {mib} --hosts {h} --workers {w} --turns 1 --runtimes {rt} --buckets {bucket} --steps {steps} --timeout 25 --copies {env.get("COPIES",3)} --instep $PWD/x/wrap', {k: str(v) for k, v in env.items()})
    f = dict(re.findall(r'(\S+)=(\S+)', o))
    if 'mean_ms' not in f: return 'ERR ' + o[-60:]
    return f"{f['mean_ms']}/{f['median_ms']} in{f['copy_in_ms']} cpu{f['core_s/GB']} c{f['cores']}"
def floor(mib, h, w, cores, lanes):
    return re.search(r'mean_ms=\S+', sh(f'taskset -c 0-{cores-1} /tmp/floor/target/release/floor {mib} {h} {w} {lanes} 64 ring'))[0][8:]
exec(Path(__file__).with_name('plan.py').read_text())
n = Path('/tmp/lanes-turn'); i = int(n.read_text()) if n.exists() else 0; n.write_text(str(i + 1))
TURNS[i % len(TURNS)]()
