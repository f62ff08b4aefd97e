//! From flags to a running drill. Whatever is wrong with them is found before any process is started.

use std::path::PathBuf;
use std::sync::{Arc, mpsc};

use instep_net::{Security, TOKEN_ENV};
use instep_workload::events::{EVENTS_FILE, Event, now_us};
use instep_workload::{Do, Target, Workload};

use crate::args::{Args, StandIn};
use crate::init::NewJob;
use crate::layout::Layout;
use crate::plan::{Agenda, Node, note_starting_hosts};
use crate::progress::Progress;
use crate::recorder::Recorder;
use crate::rig::{Commands, Janitor, Needs, Rig};
use crate::runner::{Clock, Ending, Runner, State};
use crate::store::Store;
use crate::unused_store::Share;
use crate::{folders, program, unused_store, watch};

/// Runs this machine's share of the drill. When it returns, nothing of the cluster is left.
pub fn perform(args: &Args, mut workload: Workload) -> Result<Ending, String> {
    let in_out = |error| format!("{}: {error}", args.out.display());
    let progress = Progress::new(args.quiet);
    let start_at = args.spread.start_at;
    let identity = start_at.map(|start_at| format!("started at {start_at}\n"));
    if let Some(identity) = &identity {
        folders::resume_clock(&args.out, identity);
    }
    let clock = start_at.map(|start_at| Clock::reading(now_us() as f64 / 1e6 - start_at));
    let late_by = clock.map(Clock::now).filter(|&now| now > 0.0);
    if clock.is_some() && !workload.waits.is_empty() {
        return Err("many machines follow one clock, which no `[[wait]]` can stop\nhint: remove them".to_owned());
    }
    if clock.is_some_and(|clock| !(-1e6..workload.duration_s).contains(&clock.now())) {
        return Err(
            "--start-at is too far off, or the drill is already over\nhint: it is in seconds since 1970".to_owned()
        );
    }
    args.check_flags()?;
    program::check(&args.program)?;
    let has_program = !args.program.is_empty();
    let changes = if has_program { program::adapt_faults(&mut workload) } else { Vec::new() };
    changes.iter().for_each(|change| progress.warn(None, change));
    // A bad trace should be reported before an earlier drill's results are cleared away.
    note_starting_hosts(&mut workload)?;
    for fault in Agenda::new(&workload, false, "")?.idle_faults() {
        progress.warn(None, &format!("`fault[{fault}]` never falls due in a run of {} s", workload.duration_s));
    }
    let layout = Arc::new(lay_out(args, &workload)?);
    check_store(args, &workload, &layout)?;
    if args.stand_in != StandIn::Rust && workload.fleet.has_groups() {
        return Err(
            "only the stand-in in Rust forms groups\nhint: leave out --stand-in, or fleet.processes_per_worker".into(),
        );
    }
    if args.stand_in == StandIn::Torch {
        instep_standin::check_fits_torch(&workload)?;
    }
    let mut commands = commands(args, &workload)?;
    let security = Security::new(Some(&commands.token), !args.security.no_tls).map_err(|error| error.to_string())?;
    if let Some(url) = &args.store {
        let is_control = (0..workload.fleet.coordinators).any(|index| layout.is_here(Node::Control(index)));
        let may_create_job = is_control && late_by.is_none();
        unused_store::check(url, start_at.map(|start_at| Share { start_at, may_create_job }))?;
    }

    let text = workload.to_toml().map_err(|error| error.to_string())?;
    let claim = folders::claim(&layout, identity.as_deref(), &text).map_err(in_out)?;
    if let Some(identity) = &identity {
        folders::save_clock(&layout.out, identity).map_err(in_out)?;
    }
    let mut janitor = Janitor::hire(claim.locks).map_err(in_out)?;
    janitor.remove_later(layout.scratch.path()).map_err(in_out)?;
    // On many machines a drill that is killed may be started again, and then needs its disks.
    if !args.keep_data && start_at.is_none() {
        janitor.remove_later(&layout.data).map_err(in_out)?;
    }
    let needs = secure_disks(args, &mut workload, &layout, &progress)?;

    let store = commands.is_own_store.then(|| start_store(&workload, &layout)).transpose()?;
    commands.store = commands.store.or(store.as_ref().map(|store| store.url().to_owned()));

    commands.rejoining = claim.resumed || late_by.is_some();
    let suffix = if commands.rejoining { format!(".r{:x}", now_us() / 100_000 % 0x100_0000) } else { String::new() };
    let mut agenda = Agenda::new(&workload, start_at.is_some(), &suffix)?;
    if let Some(now) = late_by {
        let missed = agenda
            .skip_to(now)
            .iter()
            .filter(|action| action.events.iter().any(|(node, _)| layout.is_here(*node)))
            .count();
        progress
            .warn(Some(now), &format!("rejoining; {missed} of this machine's faults and undoings fell due before now"));
    }

    let (sender, news) = mpsc::channel();
    let (recorder, writer) =
        Recorder::start(&layout.out.join(EVENTS_FILE), start_at.is_some(), sender.clone()).map_err(in_out)?;
    let new_job = new_job(&commands, &layout).map_err(in_out)?;
    let rig = Rig::new(layout.clone(), commands, needs, recorder.clone(), &mut janitor)?;
    let wish = watch::start(security, new_job, sender).map_err(|error| error.to_string())?;
    let (machine, machines) = layout.place();
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
    recorder.record(Event::Launch { machine, machines, cores, capped: args.caps_workers() });
    if has_program {
        let command = args.program.iter().map(|word| word.to_string_lossy().into_owned()).collect();
        recorder.record(Event::Program { command, changes });
    }
    start_at.into_iter().for_each(|start_at| recorder.record_at((start_at * 1e6) as u64, Event::Start));
    progress.tell(None, &introduce(&workload));

    let (workload, state) = (&workload, State::new(args));
    let runner =
        Runner { workload, layout: layout.clone(), agenda, rig, store, recorder, news, wish, progress, clock, state };
    let ending = runner.run();
    writer.join().map_err(|_| "the recorder panicked")?.map_err(in_out)?;
    if start_at.is_some() {
        folders::trim_logs(&layout).map_err(in_out)?;
        if !args.keep_data && ending != Ending::Interrupted {
            janitor.remove_later(&layout.data).map_err(in_out)?;
        }
    }
    Ok(ending)
}

/// Each control machine that is there from the start tries to create the job, since any one of them may be missing.
fn new_job(commands: &Commands, layout: &Layout) -> std::io::Result<Option<NewJob>> {
    let control = (0..commands.coordinators).map(Node::Control).find(|node| layout.is_here(*node));
    let Some(control) = control.filter(|_| !commands.rejoining) else { return Ok(None) };
    let log = std::fs::File::create(layout.log(control, false).with_extension("init.log"))?;
    let mut init = commands.init(layout);
    init.stdout(log.try_clone()?).stderr(log);
    Ok(Some(NewJob { init, coordinators: commands.coordinator_addresses(layout) }))
}

fn start_store(workload: &Workload, layout: &Layout) -> Result<Store, String> {
    let address = layout.store_address().ok_or("the store has no address")?;
    Store::start(workload, address, &layout.data.join("store"), &random_name()?)
        .map_err(|error| format!("can't start the store at {address}: {error}"))
}

/// Fails if the workload's store is missing, or is one that the drill can't do to what the workload asks.
fn check_store(args: &Args, workload: &Workload, layout: &Layout) -> Result<(), String> {
    let is_delayed = workload.fleet.store_ms.is_some_and(|[median, _]| median > 0.0);
    let is_limited = workload.fleet.store_mb_s.is_some_and(|[connection, _]| connection > 0.0);
    let fault = workload.faults.iter().position(|fault| fault.target == Target::Store);
    match (&args.store, fault) {
        (Some(_), _) if !workload.fleet.store => Err("--store is given, but `fleet.store` is false".to_owned()),
        (Some(_), _) if is_delayed => Err("`fleet.store_ms`: the drill can't delay an external store\n\
             hint: leave out --store, or use the store as it is with --set 'fleet.store_ms=[0,0]'"
            .to_owned()),
        (Some(_), _) if is_limited => Err("`fleet.store_mb_s`: the drill can't limit an external store\n\
             hint: leave out --store, or use the store as it is with --set 'fleet.store_mb_s=[0,0]'"
            .to_owned()),
        (Some(_), Some(index)) => {
            Err(format!("`fault[{index}]`: the drill can't harm an external store\nhint: leave out --store"))
        }
        (None, _) if workload.fleet.store && layout.store_address().is_none() => {
            let hint = "hint: give --store a URL that every machine can reach, or --set fleet.store=false";
            Err(format!("`fleet.store` is true, and on many machines the drill has no store of its own\n{hint}"))
        }
        _ => Ok(()),
    }
}

fn lay_out(args: &Args, workload: &Workload) -> Result<Layout, String> {
    let (out, data) = (&args.out, args.data.as_deref());
    let layout = match args.spread.start_at {
        Some(_) => Layout::on_many_machines(out, data, &args.spread, workload.fleet.coordinators),
        None => Layout::on_one_machine(out, data),
    };
    layout.map_err(|error| error.to_string())
}

fn secure_disks(args: &Args, workload: &mut Workload, layout: &Layout, progress: &Progress) -> Result<Needs, String> {
    let has_program = !args.program.is_empty();
    match Needs::of(workload, has_program).prepare_disks(layout) {
        Err(_) if args.kill_for_power_loss && workload.faults.iter().all(|fault| fault.kind != Do::DiskFull) => {
            progress.warn(
                None,
                "no disk can be mounted here, so `power_loss` is applied as `kill`: unsynced writes survive",
            );
            workload
                .faults
                .iter_mut()
                .filter(|fault| fault.kind == Do::PowerLoss)
                .for_each(|fault| fault.kind = Do::Kill);
        }
        outcome => outcome?,
    }
    Ok(Needs::of(workload, has_program))
}

fn commands(args: &Args, workload: &Workload) -> Result<Commands, String> {
    let program = std::env::current_exe().map_err(|error| format!("can't find this program: {error}"))?;
    let etcd = (workload.fleet.coordinators > 1).then(instep_storage::etcd_member::binary).transpose();
    let save_every = workload.fleet.save_every_s.map(|seconds| format!("--save-every {seconds}"));
    let words = |flags: &[String]| {
        let no_tls = args.security.no_tls.then(|| "--no-tls".to_owned());
        flags.iter().flat_map(|flags| flags.split_whitespace()).map(str::to_owned).chain(no_tls).collect()
    };
    Ok(Commands {
        python: (args.stand_in != StandIn::Rust)
            .then(|| args.python.clone().unwrap_or_else(|| python_beside(&program))),
        torch: args.stand_in == StandIn::Torch,
        program,
        user_program: args.program.clone(),
        etcd: etcd.map_err(|error| format!("{error}\nhint: with --set fleet.coordinators=1, a drill needs none"))?,
        rejoining: false,
        fleet: workload.fleet.clone(),
        coordinators: workload.fleet.coordinators,
        store: args.store.clone(),
        is_own_store: workload.fleet.store && args.store.is_none(),
        token: token(args)?,
        no_tls: args.security.no_tls,
        coordinator_flags: words(&[&args.coordinator_flags, save_every.as_slice()].concat()),
        agent_flags: words(&args.agent_flags),
    })
}

/// The interpreter of the environment that this program is installed in, or was built beside.
fn python_beside(program: &std::path::Path) -> PathBuf {
    let built = program.ancestors().map(|folder| folder.join(".venv/bin/python"));
    let mut candidates = std::iter::once(program.with_file_name("python")).chain(built);
    candidates.find(|path| path.is_file()).unwrap_or_else(|| "python3".into())
}

/// One machine alone makes one up, so that other users of the machine can't reach the job.
fn token(args: &Args) -> Result<String, String> {
    if let Some(path) = &args.security.token_file {
        return std::fs::read_to_string(path).map_err(|error| format!("{}: {error}", path.display()));
    }
    match std::env::var(TOKEN_ENV) {
        // That may be the real job's, and the program may run commands such as `instep stop`.
        Ok(_) if !args.program.is_empty() && args.spread.start_at.is_none() => random_name(),
        Ok(token) => Ok(token),
        Err(_) if args.spread.start_at.is_some() => {
            Err(format!("many machines need the same token\nhint: set {TOKEN_ENV}, or give --token-file"))
        }
        Err(_) => random_name(),
    }
}

fn random_name() -> Result<String, String> {
    let mut bytes = [0; 16];
    rustix::rand::getrandom(&mut bytes, rustix::rand::GetRandomFlags::empty()).map_err(|error| error.to_string())?;
    Ok(format!("{:032x}", u128::from_le_bytes(bytes)))
}

fn introduce(workload: &Workload) -> String {
    let Workload { fleet, duration_s, seed, .. } = workload;
    let ledger = if fleet.coordinators > 1 {
        format!("{} coordinators on etcd", fleet.coordinators)
    } else {
        "one coordinator".to_owned()
    };
    let store = if fleet.store { ", a store" } else { "" };
    format!(
        "starting {} workers on {} hosts, {ledger}{store}; {duration_s} s, seed {seed}",
        fleet.workers(),
        fleet.hosts_at_start()
    )
}
