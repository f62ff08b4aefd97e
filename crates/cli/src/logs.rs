//! The servers' log, on stderr: for people, or as one JSON object a line.

use std::io::IsTerminal;

use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::debug_fn;

use crate::log_queue::LogQueue;

// A doc comment here would replace the help of the commands that take these flags.
#[derive(Clone, Copy, clap::Args)]
#[group(skip)]
pub struct LogArgs {
    // JSON lets a collector read the log's fields, and INSTEP_LOG=debug adds detail. Both are off because people read
    // short text more easily. Turn the first on under a log collector, and the second to trace a fault. Neither gain
    // was measured, and no journal entry is about them.
    /// How the log on stderr is written. INSTEP_LOG=debug makes it say more.
    #[arg(long, value_name = "FORMAT", env = "INSTEP_LOG_FORMAT", default_value = "text")]
    log_format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

impl LogArgs {
    pub fn install(self) {
        let log = tracing_subscriber::fmt().with_env_filter(filter()).with_writer(|| LogQueue);
        // Its complaint about a log that is on a full disk would be a panic.
        let log = log.log_internal_errors(false);
        match self.log_format {
            Format::Json => log.json().flatten_event(true).init(),
            Format::Text => {
                let fields = debug_fn(|out, field, value| match field.name() {
                    "message" => write!(out, "{value:?}"),
                    // They are there to be searched by. A message that is about one of them says it.
                    "committed" | "epoch" | "term" => Ok(()),
                    name => write!(out, " {name}={value:?}"),
                });
                log.fmt_fields(fields).with_ansi(std::io::stderr().is_terminal()).with_target(false).init();
            }
        }
    }
}

/// A word that is no level is read as the name of a module, which would turn all the others off. So errors are on
/// unless `INSTEP_LOG` names a level for everything.
fn filter() -> EnvFilter {
    let setting = std::env::var("INSTEP_LOG").ok().filter(|setting| !setting.trim().is_empty());
    let filter = setting.and_then(|setting| EnvFilter::try_new(format!("error,{}", setting.trim())).ok());
    filter.unwrap_or_else(|| EnvFilter::new("info"))
}
