//! For measuring only: knobs from the environment, and a trace of a host's steps. See journal/runs/figures-width.md.

use std::fmt::{Arguments, Write};
use std::sync::{LazyLock, Mutex};
use std::time::{SystemTime, UNIX_EPOCH};

#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<u64> =
            std::sync::LazyLock::new(|| std::env::var($name).ok().and_then(|it| it.parse().ok()).unwrap_or($default));
        *VALUE
    }};
}

static LINES: Mutex<String> = Mutex::new(String::new());
static FOLDER: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("X_TRACE").ok());

pub fn note(line: Arguments) {
    let Some(folder) = &*FOLDER else { return };
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_micros() as u64;
    let Some(at) = now.checked_sub(knob!("X_TRACE_AT", 0) * 1_000_000) else { return };
    let mut lines = LINES.lock().unwrap();
    if at < knob!("X_TRACE_S", 5) * 1_000_000 {
        writeln!(lines, "{at} {line}").ok();
    } else if !lines.is_empty() {
        std::fs::write(format!("{folder}/{}.trace", std::process::id()), std::mem::take(&mut *lines)).ok();
    }
}
