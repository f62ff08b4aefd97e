//! How the hosts that are catching up get on.

use instep_protocol::status::Status;
use instep_protocol::transfer::CatchingUp;

use super::count;

/// One line for all of them, if there are any.
pub fn summary(status: &Status) -> Option<String> {
    let all = Vec::from_iter(status.hosts.iter().filter_map(|host| host.catching_up));
    let bytes = all.iter().map(|it| it.bytes_left as f64).reduce(|sum, next| sum + next)?;
    let mut text = format!("{} with {} to get", count(all.len(), "host"), size(bytes));
    if let Some(rate) = all.iter().filter_map(|it| Some(it.bytes_per_s? as f64)).reduce(|sum, next| sum + next) {
        text += &format!(", at {}/s", size(rate));
    }
    if let Some(seconds) = all.iter().filter_map(CatchingUp::seconds_left).reduce(f64::max) {
        text += &format!("; about {} s left", seconds.ceil());
    }
    match all.iter().filter(|it| is_too_slow(it)).count() {
        0 => Some(text),
        slow => Some(format!("{text}; {slow} too slow to catch up")),
    }
}

pub fn of_host(it: &CatchingUp) -> String {
    let behind = format!("{} behind, {} to get", count(it.steps_behind as usize, "step"), size(it.bytes_left as f64));
    let Some(rate) = it.bytes_per_s.map(|rate| size(rate as f64)) else { return behind };
    match it.seconds_left() {
        Some(seconds) => format!("{behind} at {rate}/s, about {} s left", seconds.ceil()),
        None if is_too_slow(it) => {
            format!("{behind} at {rate}/s, but the job makes {}/s", size(it.results_bytes_per_s as f64))
        }
        None => format!("{behind}, and nothing arrives"),
    }
}

fn is_too_slow(it: &CatchingUp) -> bool {
    it.results_bytes_per_s > 0 && it.spare_bytes_per_s() == Some(0)
}

fn size(bytes: f64) -> String {
    if bytes < 1e9 { format!("{:.1} MB", bytes / 1e6) } else { format!("{:.1} GB", bytes / 1e9) }
}

#[cfg(test)]
mod tests {
    use instep_protocol::status::HostStatus;

    use super::*;

    #[test]
    fn the_time_left_allows_for_the_results_that_are_yet_to_be_made() {
        let host = |megabytes_per_s: u64| CatchingUp {
            bytes_left: 1_200_000_000,
            steps_behind: 9,
            bytes_per_s: Some(megabytes_per_s * 1_000_000),
            results_bytes_per_s: 40_000_000,
        };
        assert_eq!(of_host(&host(100)), "9 steps behind, 1.2 GB to get at 100.0 MB/s, about 20 s left");
        assert_eq!(of_host(&host(30)), "9 steps behind, 1.2 GB to get at 30.0 MB/s, but the job makes 40.0 MB/s");
        let hosts = [Some(host(100)), None, Some(host(30))];
        let hosts = hosts.map(|catching_up| HostStatus { catching_up, ..HostStatus::default() }).into();
        assert_eq!(
            summary(&Status { hosts, ..Status::default() }).unwrap(),
            "2 hosts with 2.4 GB to get, at 130.0 MB/s; about 20 s left; 1 too slow to catch up"
        );
        assert_eq!(summary(&Status::default()), None);
    }
}
