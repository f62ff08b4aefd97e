//! Workload files: those that we ship parse, and bad ones name their key.

use std::path::Path;

use instep_workload::events::{Effect, Event, Record};
use instep_workload::{Order, Workload};

const MAIN: &str = include_str!("../../../workloads/lumenfold.toml");

fn with(overrides: &[&str]) -> Result<Workload, String> {
    let overrides: Vec<_> = overrides.iter().map(|text| text.to_string()).collect();
    Workload::parse(MAIN, &overrides).map_err(|error| error.to_string())
}

#[test]
fn every_shipped_workload_parses_and_survives_being_written_out() {
    for entry in std::fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads")).unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|extension| extension == "toml") {
            let workload = Workload::load(&path).unwrap();
            assert_eq!(Workload::parse(&workload.to_toml().unwrap(), &[]).unwrap(), workload);
        }
    }
}

#[test]
fn overrides_reach_tables_and_lists() {
    let workload = with(&["fleet.workers_per_host=[1,8,4]", "step.order=shuffled", "fault.1.count=2"]).unwrap();
    assert_eq!(workload.fleet.workers(), 10 * 13 + 9);
    assert_eq!(workload.step.order, Order::Shuffled);
    assert_eq!(workload.faults[1].count, Some(2));
}

#[test]
fn a_bad_file_names_its_key() {
    for (assignment, key) in [
        ("colour=1", "colour"),
        ("fleet.host=3", "fleet.host"),
        ("fleet.hosts=0", "fleet.hosts"),
        ("fleet.hosts=-1", "fleet.hosts"),
        ("fleet.workers_per_host=[]", "fleet.workers_per_host"),
        ("model.dtypes=['f8']", "model.dtypes"),
        ("step.jitter=nan", "step.jitter"),
        ("step.global_batch=64", "step.global_batch"),
        ("fault.0.do=explode", "fault[0].do"),
        ("fault.0.do=slow", "fault[0].factor"),
        ("fault.0.target=all", "fault[0].target"),
        ("fault.1.every_s=[5,1]", "fault[1].every_s"),
        ("fault.1.share=1.5", "fault[1].share"),
        ("fault.1.how=shape", "fault[1].how"),
        ("fault.1.at_s=3", "at_s"),
        ("fleet.store_ms=[250,50]", "fleet.store_ms"),
        ("fleet.store_ms=[0,50]", "fleet.store_ms"),
        ("fleet.store_mb_s=[0,50]", "fleet.store_mb_s"),
        ("fleet.store_mb_s=[85,-1]", "fleet.store_mb_s"),
        ("fleet.save_every_s=0", "fleet.save_every_s"),
        ("fleet.store_mb_s=85", "fleet.store_mb_s"),
        ("fleet.store_ms=50", "fleet.store_ms"),
        ("step.finish=flush", "step.finish"),
        ("fault.0.do=throttle", "fault[0].factor"),
        ("fault.0.do=outage", "fault[0].target"),
    ] {
        let error = with(&[assignment]).unwrap_err();
        assert!(error.contains(key), "{assignment}: {error}");
    }
}

#[test]
fn grey_failures_are_checked_too() {
    for (assignment, key) in [
        ("fleet.store=false", "fleet.store_ms"),
        ("fault.0.factor=0.5", "fault[0].factor"),
        ("fault.2.count=2", "fault[2].count"),
        ("fault.3.back_after_s=1", "fault[3].back_after_s"),
    ] {
        let error = Workload::parse(include_str!("../../../workloads/grey.toml"), &[assignment.into()]).unwrap_err();
        assert!(error.to_string().contains(key), "{assignment}: {error}");
    }
}

#[test]
fn the_transformer_at_full_size_is_opt_1_3b() {
    let specs = with(&["model.tensors=388", "model.bytes=5263032320"]).unwrap().model.specs();
    assert_eq!(specs[0].elements(), 50_272 * 2048);
    assert_eq!(specs.iter().map(|spec| spec.elements()).sum::<u64>(), 1_315_758_080);
}

#[test]
fn mixed_types_add_up_to_the_bytes_asked_for() {
    for sizes in ["transformer", "zipf", "equal"] {
        let model = with(&["model.dtypes=['f16','f64','i32']", &format!("model.sizes={sizes}")]).unwrap().model;
        let bytes: u64 = model.specs().iter().map(|spec| spec.bytes()).sum();
        assert!(bytes.abs_diff(model.bytes) < 400 * 8, "{sizes}: {bytes}");
    }
}

#[test]
fn a_fault_from_outside_needs_few_fields() {
    let line = r#"{"t_us":7,"event":"fault","id":"a","do":"cut","target":"host","effect":"unable","machines":[3]}"#;
    let Record { t_us: 7, event: Event::Fault(fault) } = serde_json::from_str(line).unwrap() else { panic!() };
    assert_eq!((fault.effect, fault.machines), (Effect::Unable, vec![3]));
}
