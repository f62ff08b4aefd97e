# The leader changed whenever all hosts were lost, and a second standby deposed the first

Status: fixed. No step was lost.

**How it showed.** waves.toml, whose faults all hit hosts, began one or two new terms. On a quiet machine the logs of three runs of b5858eb8 each had a takeover within 2 s of the loss of the whole pool.

**Cause.** A leader that hears no host can't tell whether they are gone or it is cut off, so it stopped its pulse. A standby then took over, although it heard no host either.

**Fix.** The pulse goes on, and says that the leader lacks hosts. A standby takes such a pulse for none only once it has heard a host itself (`election/standby.rs`). So a leader that is cut off is replaced as soon as before.
A standby now logs why it takes over. In three runs with the fix, the same coordinator led throughout.

**A second cause** showed in huge.toml. Two standbys had both been better placed than the leader for 4 s, so the second deposed the first 0.1 s into its term. That time now begins again with each term.

**Tests.** Three scripts at the end of `handover.rs`. The one for the second cause also passes without its fix, so `leader_change.rs` has a unit test of that rule.

**What is no change of leader.** If the last hosts are lost with an agreed step that is not saved, the leader gives that step up, which only a new term can do. The drill counts terms, so it reports that as a change.

**The soak's further changes were faults.** soak.toml kills a standby with `same = true`, and so goes on killing that machine after it has become the leader. In 15 minutes with both faults of coordinators ten times as frequent,
at a load of up to 200, all 44 changes followed a fault of the leader: 31 pauses and 13 kills. The first soaks' own logs are gone.

**Wrong guesses.**
- That etcd answers reads while a slow disk holds the pulse up. ef620c71 had a suspicious standby read behind all writes, and 803454ef took that back: the old code already kept its leader through six stalls of every member's syncs,
  of 1 to 4 s, and through six pauses of all members.
- That killing a standby's machine, with its member of etcd, deposes the leader. It did not in 18 kills.
- Not built: a slower pulse in place of one that says why. A standby would take it for overload and wait ever longer, so a leader that is cut off could stay for ever.
