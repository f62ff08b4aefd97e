//! Scripted scenarios, in a file for each area. `instep_sim::script` says how to write one.

mod copies;
mod decisions;
mod excuses;
mod failover;
mod fallback;
mod learners;
mod lost_data;
mod membership;
mod no_harm;
mod notice;
mod other_jobs;
mod recover;
mod refusals;
mod repairs;
mod retention;
mod shared_store;
mod silences;
mod snapshots;
mod store_change;
mod store_damage;
mod stragglers;
mod stuck_disk;
mod takeovers;
mod transfers;
mod users_loop;
mod witnesses;
