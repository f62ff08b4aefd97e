//! Lets a process that waits at a meeting run as soon as it is woken, even if data loaders keep every core busy.

/// What a process does between two messages takes less.
const SLICE_NS: u64 = 300_000;

/// While it lives, this thread asks for short time slices. From Linux 6.12 on, such a thread goes to the front of the
/// queue when it wakes, and gets no more time for that. It needs no privilege. See journal/group-goodput.md.
pub struct PromptWaking(libc::sched_attr);

impl PromptWaking {
    /// `None` if the thread is not scheduled in the ordinary way, or the kernel refuses.
    pub fn begin() -> Option<Self> {
        // SAFETY: it has only integers.
        let mut before: libc::sched_attr = unsafe { std::mem::zeroed() };
        // SAFETY: the kernel writes at most that many bytes.
        let is_read =
            unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut before, size_of_val(&before), 0) } == 0;
        let is_ordinary = is_read && before.sched_policy == libc::SCHED_OTHER as u32;
        (is_ordinary && set(&libc::sched_attr { sched_runtime: SLICE_NS, ..before })).then(|| Self(before))
    }
}

impl Drop for PromptWaking {
    fn drop(&mut self) {
        set(&self.0);
    }
}

fn set(attributes: &libc::sched_attr) -> bool {
    // SAFETY: the kernel only reads them, and they have the size that it gave.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, std::ptr::from_ref(attributes), 0) == 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_thread_keeps_its_niceness_and_gets_its_slice_back() {
        let present = || PromptWaking::begin().map(|it| (it.0.sched_nice, it.0.sched_runtime));
        rustix::process::nice(1).unwrap();
        let Some((niceness, slice)) = present() else { return };
        let waking = PromptWaking::begin();
        // An older kernel has no slice to report.
        assert_eq!(present(), Some((niceness, if slice == 0 { 0 } else { SLICE_NS })));
        drop(waking);
        assert_eq!(present(), Some((niceness, slice)));
    }
}
