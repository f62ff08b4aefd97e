//! What goes into an exported safetensors file, and where.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use anyhow::{anyhow, ensure};
use instep_protocol::cursor::{Cursor, Samples};
use instep_protocol::saved::Manifest;
use instep_worker::{Outline, SavedArray};
use safetensors::tensor::{Dtype, Metadata, TensorInfo};

use super::stream::{Layout, Part};
use super::weights;

/// The file that `from_pretrained` reads. It gives random values to every weight that it doesn't find there by name.
const PRETRAINED_FILE: &str = "model.safetensors";
/// Readers of safetensors refuse a longer one.
const LONGEST_HEADER: usize = 100_000_000;

pub struct Contents<'a> {
    arrays: Vec<(String, &'a SavedArray<'a>)>,
    metadata: HashMap<String, String>,
}

impl<'a> Contents<'a> {
    pub fn all(outline: &'a Outline<'a>) -> Self {
        let arrays = outline.arrays.iter().map(|array| (array.name.into(), array)).collect();
        Self::new(outline, arrays, ("meta", outline.meta))
    }

    pub fn weights(outline: &'a Outline<'a>, module: Option<&str>) -> anyhow::Result<Self> {
        let array = |(name, index): (String, usize)| match outline.arrays.get(index) {
            Some(array) => Ok((name, array)),
            None => Err(anyhow!("the snapshot lacks the array {name:?}")),
        };
        let arrays = weights::find(outline.meta, module)?.into_iter().map(array).collect::<anyhow::Result<_>>()?;
        let left_out = weights::left_out(outline.meta, module);
        if !left_out.is_empty() {
            eprintln!("warning: safetensors holds only tensors, so the file lacks {left_out:?}");
            eprintln!(
                "hint: `load_state_dict` needs `strict=False` for it. A file that is written with --all has those values"
            );
        }
        // Version 4 of transformers refuses a file whose metadata lacks this.
        let format = if weights::has_torch_tensors(outline.meta) { "pt" } else { "np" };
        Ok(Self::new(outline, arrays, ("format", format)))
    }

    /// The whole state, unless the file would then be taken for a model's weights.
    pub fn by_default(outline: &'a Outline<'a>, out: &Path) -> anyhow::Result<Self> {
        ensure!(
            !(out.ends_with(PRETRAINED_FILE) && weights::has_torch_tensors(outline.meta)),
            "`from_pretrained` takes a file named {PRETRAINED_FILE} for a model's weights, and this job's whole state has \
             other names\nhint: add --weights for the model alone, or --all for the whole state"
        );
        Ok(Self::all(outline))
    }

    fn new(outline: &Outline<'_>, arrays: Vec<(String, &'a SavedArray<'a>)>, (key, value): (&str, &str)) -> Self {
        let mut as_bytes = saved_as_bytes(outline);
        as_bytes.retain(|name| arrays.iter().any(|(_, array)| array.name == *name));
        if !as_bytes.is_empty() {
            eprintln!(
                "warning: safetensors lacks the types of {as_bytes:?}, so each is written as U8 with one more axis"
            );
            eprintln!("hint: the `meta` of a file of the whole state has their NumPy types");
        }
        Self { arrays, metadata: HashMap::from([(key.into(), value.into())]) }
    }

    pub fn lay_out(mut self, manifest: &Manifest) -> anyhow::Result<Layout> {
        let mut by_name = BTreeMap::new();
        for (name, array) in &self.arrays {
            let dtype: Dtype = serde_json::from_value(array.dtype.into())
                .map_err(|_| anyhow!("{name:?} has a type that safetensors lacks, {}", array.dtype))?;
            ensure!(by_name.insert(name, (dtype, array)).is_none(), "the state has two arrays named {name:?}");
        }
        // The format allows no padding, so the widest types come first, which keeps every tensor aligned.
        let mut in_order = Vec::from_iter(by_name);
        in_order.sort_by_key(|(_, (dtype, _))| Reverse(*dtype));
        let (mut tensors, mut parts, mut end) = (Vec::new(), Vec::new(), 0);
        for (name, (dtype, SavedArray { shape, range, .. })) in in_order {
            let start = end;
            end += (range.end - range.start) as usize;
            let shape = shape.iter().map(|&extent| extent as usize).collect();
            tensors.push((name.clone(), TensorInfo { dtype, shape, data_offsets: (start, end) }));
            parts.push(Part { in_state: range.clone(), file_offset: start as u64 });
        }

        let Cursor { next, owed, skipped } = &manifest.cursor;
        let pairs = |samples: &Samples| Vec::from_iter(samples.ranges().iter().map(|range| [range.start, range.end]));
        let mut cursor = serde_json::json!({ "next": next, "owed": pairs(owed) });
        if !skipped.is_empty() {
            cursor["skipped"] = serde_json::json!(pairs(skipped));
        }
        self.metadata.extend([("step".into(), manifest.step.to_string()), ("cursor".into(), cursor.to_string())]);

        let mut json = serde_json::to_vec(&Metadata::new(Some(self.metadata), tensors)?)?;
        json.resize(json.len().next_multiple_of(8), b' ');
        ensure!(json.len() <= LONGEST_HEADER, "the state's metadata is more than a safetensors file can hold");
        let header = [&(json.len() as u64).to_le_bytes()[..], &json].concat();
        parts.retain(|part| !part.in_state.is_empty());
        parts.iter_mut().for_each(|part| part.file_offset += header.len() as u64);
        parts.sort_by_key(|part| part.in_state.start);
        Ok(Layout { header, parts })
    }
}

/// The arrays whose nodes in a Python worker's tree have a type of their own: see `python/instep/_state/tree.py`.
fn saved_as_bytes<'a>(outline: &Outline<'a>) -> Vec<&'a str> {
    // Quotes inside the tree's strings are escaped, so only an array's node has this text.
    let nodes = outline.meta.split(r#"{"array":""#).skip(1);
    let has_own_type = |node: &str| node.split_once('"').is_some_and(|(_kind, rest)| rest.starts_with(r#","dtype":"#));
    nodes.zip(&outline.arrays).filter(|(node, _)| has_own_type(node)).map(|(_, array)| array.name).collect()
}
