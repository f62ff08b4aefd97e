//! Finds the model's own tensors in a Python worker's state, for `instep export --weights`.
//!
//! The state's tree is described in `crates/python/src/flatten.rs`.

use anyhow::bail;
use serde_json::Value;

/// `torch.compile` wraps a module in another, and so adds this to every name inside it.
const COMPILED: &str = "_orig_mod";

/// The model's tensors: the name that the model has for each, and its index among the state's arrays.
///
/// The model is the state's entry `"model"`, as the PyTorch adapter saves it. Without one, it is the state itself if
/// all arrays are directly in that, as they are if a module is the state.
pub fn find(meta: &str) -> anyhow::Result<Vec<(String, usize)>> {
    let tree: Value = serde_json::from_str(meta).unwrap_or_default();
    let model = entries(&tree, 0).find(|entry| entry.key == "model" && entry.node["dict"].is_array());
    let (holder, first) = model.as_ref().map_or((&tree, 0), |entry| (entry.node, entry.first));
    let tensors = entries(holder, first).filter(|entry| entry.node["array"].is_string());
    let weights: Vec<_> = tensors.filter_map(|entry| Some((own_name(entry.key.as_str()?), entry.first))).collect();
    // A module's `get_extra_state` may return a container of tensors. Those are no weights.
    let is_extra = |entry: &Entry| entry.key.as_str().is_some_and(|key| key.ends_with("_extra_state"));
    let mut nested = entries(holder, first).filter(|entry| !entry.node["array"].is_string() && !is_extra(entry));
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
        find(&tree.replace('T', r#"{"array":"torch"}"#)).ok()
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
