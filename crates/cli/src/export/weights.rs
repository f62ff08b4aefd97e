//! Finds the model's own tensors in a Python worker's state, for `instep export --weights`.
//!
//! The state's tree is described in `crates/python/src/flatten.rs`.

use anyhow::{bail, ensure};
use serde_json::Value;

/// `torch.compile` wraps a module in another, and so adds this to every name inside it.
const COMPILED: &str = "_orig_mod";
/// The keys that lead to the paths of a `LightningModule`'s pretrained models, which are a JSON list in a string.
/// `python/instep/lightning/_outputs.py` writes it.
const PRETRAINED: [&str; 3] = ["extra/trainer", "latest", "pretrained"];
/// What `--module` calls the whole model.
const WHOLE: &str = ".";

/// The name of each tensor, and its index among the state's arrays.
type Weights = Vec<(String, usize)>;

/// The tensors of a submodule, under its own names. By default that is the pretrained model that a `LightningModule`
/// wraps, or else the whole model.
pub fn find(meta: &str, module: Option<&str>) -> anyhow::Result<Weights> {
    let tree: Value = serde_json::from_str(meta).unwrap_or_default();
    let all = of_model(&tree)?;
    match (module, pretrained_modules(&tree).as_slice()) {
        (Some(WHOLE), _) | (None, []) => Ok(all),
        (Some(module), _) => {
            let part = of_module(&all, module);
            ensure!(
                !part.is_empty(),
                "the model has no tensors in a submodule {module:?}\nhint: give the beginning of a name such as {:?}",
                all[0].0
            );
            Ok(part)
        }
        (None, modules @ [first, ..]) => {
            let part = of_module(&all, first);
            ensure!(
                part.len() == all.len(),
                "the LightningModule has tensors outside its pretrained model {first:?}\n\
                 hint: add `--module {}` for `from_pretrained`, or `--module {WHOLE}` for the module's own `load_state_dict`",
                modules.join("` or `--module ")
            );
            Ok(part)
        }
    }
}

/// The names of the `_extra_state` entries that [`find`] leaves out, since they are not tensors.
pub fn left_out(meta: &str, module: Option<&str>) -> Vec<String> {
    let tree: Value = serde_json::from_str(meta).unwrap_or_default();
    let (holder, first) = model_in(&tree);
    let extras = entries(holder, first).filter(|entry| entry.is_extra_state() && !entry.node["array"].is_string());
    let all: Weights = extras.filter_map(|entry| Some((own_name(entry.key.as_str()?), entry.first))).collect();
    let pretrained = pretrained_modules(&tree);
    let module = module.or(pretrained.first().map(String::as_str)).filter(|module| *module != WHOLE);
    let part = module.map(|module| of_module(&all, module));
    part.unwrap_or(all).into_iter().map(|(name, _)| name).collect()
}

fn pretrained_modules(tree: &Value) -> Vec<String> {
    let note = PRETRAINED.iter().try_fold(tree, |node, key| Some(entries(node, 0).find(|it| it.key == key)?.node));
    note.and_then(|text| serde_json::from_str(text.as_str()?).ok()).unwrap_or_default()
}

fn of_module(weights: &Weights, module: &str) -> Weights {
    let prefix = format!("{module}.");
    weights.iter().filter_map(|(name, index)| Some((name.strip_prefix(&prefix)?.into(), *index))).collect()
}

/// The model's dict, and the index of the first array in it.
///
/// The model is the state's entry `"model"`, as the PyTorch adapter saves it. Without one, it is the state itself if
/// all arrays are directly in that, as they are if a module is the state.
fn model_in(tree: &Value) -> (&Value, usize) {
    let model = entries(tree, 0).find(|entry| entry.key == "model" && entry.node["dict"].is_array());
    model.map_or((tree, 0), |entry| (entry.node, entry.first))
}

/// All of the model's tensors, which are at least one.
fn of_model(tree: &Value) -> anyhow::Result<Weights> {
    let (holder, first) = model_in(tree);
    let tensors = entries(holder, first).filter(|entry| entry.node["array"].is_string());
    let weights: Vec<_> = tensors.filter_map(|entry| Some((own_name(entry.key.as_str()?), entry.first))).collect();
    let mut nested = entries(holder, first).filter(|entry| !entry.node["array"].is_string() && !entry.is_extra_state());
    if weights.is_empty() || nested.any(|entry| count_arrays(entry.node) > 0) {
        bail!(
            "the job's state doesn't say which of its arrays are the model's\n\
             hint: --weights needs a dict of them by name, as the state or as its entry \"model\". --all writes the whole state"
        );
    }
    Ok(weights)
}

pub fn has_torch_tensors(meta: &str) -> bool {
    // Quotes inside the tree's strings are escaped, so only a tensor's node has this text.
    meta.contains(r#"{"array":"torch""#)
}

fn own_name(key: &str) -> String {
    key.split('.').filter(|part| *part != COMPILED).collect::<Vec<_>>().join(".")
}

/// An item of a dict in the tree.
struct Entry<'a> {
    key: &'a Value,
    node: &'a Value,
    /// The index of the first array in it.
    first: usize,
}

impl Entry<'_> {
    /// A module's `get_extra_state` may return anything, such as a container of tensors. Those are no weights.
    fn is_extra_state(&self) -> bool {
        self.key.as_str().is_some_and(|key| key.ends_with("_extra_state"))
    }
}

fn entries(dict: &Value, mut next: usize) -> impl Iterator<Item = Entry<'_>> {
    dict["dict"].as_array().into_iter().flatten().map(move |pair| {
        let entry = Entry { key: &pair[0], node: &pair[1], first: next };
        next += count_arrays(entry.node);
        entry
    })
}

fn count_arrays(node: &Value) -> usize {
    match node {
        Value::Object(fields) if fields.contains_key("array") => 1,
        Value::Object(_) => ["dict", "list", "tuple"].iter().map(|kind| count_arrays(&node[kind])).sum(),
        Value::Array(items) => items.iter().map(count_arrays).sum(),
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::find;

    fn weights(tree: &str) -> Option<Vec<(String, usize)>> {
        find(&tree.replace('T', r#"{"array":"torch"}"#), None).ok()
    }

    #[test]
    fn a_wrapped_model_is_chosen_only_if_it_has_all_tensors() {
        let names = |second: &str, module| {
            let notes = r#"["extra/trainer",{"dict":[["latest",{"dict":[["pretrained","[\"net\"]"]]}]]}]"#;
            let tree = format!(r#"{{"dict":[{notes},["model",{{"dict":[["net.a",T],["{second}",T]]}}]]}}"#);
            match find(&tree.replace('T', r#"{"array":"torch"}"#), module) {
                Ok(weights) => Vec::from_iter(weights.into_iter().map(|(name, _)| name)).join(" "),
                Err(error) => error.to_string(),
            }
        };
        assert_eq!(names("net.b", None), "a b");
        assert_eq!(names("net.b", Some(".")), "net.a net.b");
        assert_eq!(names("network.b", Some("net")), "a");
        assert!(names("network.b", None).contains("add `--module net`"));
        assert!(names("net.b", Some("ne")).contains("no tensors in a submodule"));
    }

    #[test]
    fn the_models_tensors_are_found_among_others() {
        let tree = r#"{"dict":[["extra",{"tuple":[T,[T,3]]}],["model",{"dict":[["_orig_mod.a",T],["b._extra_state",[T]],["c/d",T]]}],["model/x",T]]}"#;
        assert_eq!(weights(tree), Some(vec![("a".into(), 2), ("c/d".into(), 4)]));
    }

    #[test]
    fn a_flat_state_is_the_model() {
        assert_eq!(
            weights(r#"{"dict":[["model",T],["n",1],["w",T]]}"#),
            Some(vec![("model".into(), 0), ("w".into(), 1)])
        );
    }

    #[test]
    fn no_model_is_guessed_in_a_nested_state() {
        assert_eq!(weights(r#"{"dict":[["moments",[T]],["w",T]]}"#), None);
        assert_eq!(weights(r#"{"dict":[["model",{"dict":[["b",T],["layers",[T]]]}]]}"#), None);
        assert_eq!(weights("not from Python"), None);
    }
}
