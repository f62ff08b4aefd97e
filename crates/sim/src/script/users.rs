//! What a script has the users' programs do.

use std::time::Duration;

use super::Script;
use crate::nemesis::Reach;
use crate::worker::{Loop, Mistake, Whim};

impl Script {
    /// From now on, compute takes so many times as long on this host. The job must be additive.
    pub fn set_slowdown(&mut self, host: usize, factor: f64) {
        let slowdowns = &mut self.cluster.world.scenario.speeds.slowdowns;
        slowdowns.resize(slowdowns.len().max(host + 1), 1.0);
        slowdowns[host] = factor;
    }

    /// Whether the workers that start from now on join with `additive=True`.
    pub fn set_additive(&mut self, additive: bool) {
        self.cluster.world.scenario.plain_one_in = (!additive).then_some(1);
    }

    /// Every worker calls `flush` after each of its attempts from now on.
    pub fn make_all_flush(&mut self) {
        self.cluster.world.finishing.flush_one_in = Some(1);
    }

    /// No worker whose loop ends from now on gives up waiting for its release.
    pub fn make_all_wait_for_release(&mut self) {
        self.cluster.world.are_rests_endless = true;
    }

    /// One worker calls `flush` after its next step.
    pub fn make_flush(&mut self, host: usize, worker: usize) {
        self.note(&format!("worker {worker} of m{host} will flush"), Reach::Workers);
        self.user(host, worker).whim = Some(Whim::Flush);
    }

    /// The replays of one worker that are spoilt go wrong no sooner than at this step.
    pub fn keep_replays_right_before(&mut self, host: usize, worker: usize, step: u64) {
        self.user(host, worker).first_faulty_step = instep_protocol::Step(step);
    }

    /// After its next step, one worker's loop changes this block of the state, and doesn't put it back.
    pub fn make_change_state(&mut self, host: usize, worker: usize, block: usize) {
        self.note(&format!("worker {worker} of m{host} will change block {block}"), Reach::Workers);
        self.user(host, worker).changes_block = Some(block);
    }

    /// One worker's program has only the last loop.
    pub fn skip_first_loop(&mut self, host: usize, worker: usize) {
        let pid = self.workers_of(host)[worker];
        self.cluster.workers[pid].as_mut().expect("it runs").in_loop = Loop::Last;
    }

    /// One worker gives up its next so many attempts, by `abort` or by going on with its loop.
    pub fn make_give_up(&mut self, host: usize, worker: usize, times: u32) {
        self.note(&format!("worker {worker} of m{host} will give up {times} attempts"), Reach::Workers);
        self.user(host, worker).whim = Some(Whim::Abandon(times));
    }

    /// The same, and always by `abort`, after which no member may carry its gradients.
    pub fn make_abort(&mut self, host: usize, worker: usize, times: u32) {
        self.make_give_up(host, worker, times);
        self.user(host, worker).aborts = true;
    }

    /// One worker spends this long in `job.aside()` after its next step.
    pub fn make_step_aside(&mut self, host: usize, worker: usize, time: Duration) {
        self.note(&format!("worker {worker} of m{host} will step aside"), Reach::Workers);
        self.user(host, worker).whim = Some(Whim::Aside(time));
    }

    /// One worker calls `evaluate` after its next step, and takes this long for each share.
    pub fn make_evaluate(&mut self, host: usize, worker: usize, time: Duration) {
        self.make_evaluate_after(host, worker, Duration::ZERO, time);
    }

    /// The same, after other work that takes `delay`.
    pub fn make_evaluate_after(&mut self, host: usize, worker: usize, delay: Duration, time: Duration) {
        self.note(&format!("worker {worker} of m{host} will evaluate"), Reach::Workers);
        self.user(host, worker).whim = Some(Whim::Evaluate(delay, time));
    }

    /// One worker calls `excuse` after its next step, and then works for `time`.
    pub fn make_work_excused(&mut self, host: usize, worker: usize, time: Duration, excused: Duration) {
        self.note(&format!("worker {worker} of m{host} will have long work"), Reach::Workers);
        self.user(host, worker).whim = Some(Whim::WorkExcused(time, excused));
    }

    /// One worker computes this much longer in its next step.
    pub fn make_slow_once(&mut self, host: usize, worker: usize, time: Duration) {
        self.note(&format!("worker {worker} of m{host} will be slow"), Reach::Workers);
        self.user(host, worker).whim = Some(Whim::Dawdle(time));
    }

    /// The same after its last submission, so that the others have finished meanwhile, whatever results they wait for.
    pub fn make_slow_to_finish_once(&mut self, host: usize, worker: usize, time: Duration) {
        self.note(&format!("worker {worker} of m{host} will be slow to finish"), Reach::Workers);
        self.user(host, worker).whim = Some(Whim::Linger(time));
    }

    /// The library ends one worker for a mistake that every worker of its program makes.
    pub fn refuse_program(&mut self, host: usize, worker: usize) {
        let pid = self.workers_of(host)[worker];
        let id = self.cluster.workers[pid].as_ref().expect("it runs").id;
        let agent = self.cluster.agents[id.host.boot as usize].as_mut().expect("its host runs");
        agent.host.handle_changed_state(id.serial, true);
        self.kill_worker(host, worker);
    }

    /// One worker's gradients are NaN from now on.
    pub fn make_send_nan(&mut self, host: usize, worker: usize) {
        self.note(&format!("worker {worker} of m{host} has a faulty device"), Reach::Workers);
        self.user(host, worker).sends_nan = true;
    }

    /// One worker submits a tensor of another type in every step from now on.
    pub fn make_stale(&mut self, host: usize, worker: usize) {
        self.note(&format!("worker {worker} of m{host} has another script"), Reach::Workers);
        self.user(host, worker).whim = Some(Whim::Err(Mistake::DType, u32::MAX));
    }

    /// One worker leaves after its next step, with a state that it has borrowed and not put back.
    pub fn make_leave_with_borrowed_state(&mut self, host: usize, worker: usize) {
        self.make_leave(host, worker);
        self.user(host, worker).leaves_borrowed = true;
    }

    /// One worker leaves after its next step, as by `break` or `sys.exit(0)`.
    pub fn make_leave(&mut self, host: usize, worker: usize) {
        self.note(&format!("worker {worker} of m{host} will leave its loop"), Reach::Workers);
        self.user(host, worker).whim = Some(Whim::Leave);
    }
}
