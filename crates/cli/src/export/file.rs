//! What goes into an exported safetensors file, and how it is written.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use anyhow::{anyhow, ensure};
use instep_protocol::saved::Manifest;
use instep_worker::{Array, Image};
use safetensors::tensor::TensorView;

use super::weights;

/// The file that `from_pretrained` reads. It gives random values to every weight that it doesn't find there by name.
const PRETRAINED_FILE: &str = "model.safetensors";

pub struct Contents<'a> {
    arrays: Vec<(String, &'a Array<'a>)>,
    metadata: HashMap<String, String>,
}

impl<'a> Contents<'a> {
    pub fn all(image: &'a Image<'a>) -> Self {
        let arrays = image.arrays.iter().map(|array| (array.name.into(), array)).collect();
        Self::new(image, arrays, ("meta", image.meta))
    }

    pub fn weights(image: &'a Image<'a>) -> anyhow::Result<Self> {
        let array = |(name, index): (String, usize)| match image.arrays.get(index) {
            Some(array) => Ok((name, array)),
            None => Err(anyhow!("the snapshot lacks the array {name:?}")),
        };
        let arrays = weights::find(image.meta)?.into_iter().map(array).collect::<anyhow::Result<_>>()?;
        // Version 4 of transformers refuses a file whose metadata lacks this.
        let format = if weights::has_torch_tensors(image.meta) { "pt" } else { "np" };
        Ok(Self::new(image, arrays, ("format", format)))
    }

    /// The whole state, unless the file would then be taken for a model's weights.
    pub fn by_default(image: &'a Image<'a>, out: &Path) -> anyhow::Result<Self> {
        ensure!(
            !(out.ends_with(PRETRAINED_FILE) && weights::has_torch_tensors(image.meta)),
            "`from_pretrained` takes a file named {PRETRAINED_FILE} for a model's weights, and this job's whole state has \
             other names\nhint: add --weights for the model alone, or --all for the whole state"
        );
        Ok(Self::all(image))
    }

    fn new(image: &Image<'_>, arrays: Vec<(String, &'a Array<'a>)>, (key, value): (&str, &str)) -> Self {
        let mut as_bytes = saved_as_bytes(image);
        as_bytes.retain(|name| arrays.iter().any(|(_, array)| array.name == *name));
        if !as_bytes.is_empty() {
            eprintln!(
                "warning: safetensors lacks the types of {as_bytes:?}, so each is written as U8 with one more axis"
            );
            eprintln!("hint: the `meta` of a file of the whole state has their NumPy types");
        }
        Self { arrays, metadata: HashMap::from([(key.into(), value.into())]) }
    }

    /// Replaces `out` only with a file that is whole and synced.
    pub fn write(mut self, out: &Path, manifest: &Manifest) -> anyhow::Result<()> {
        let mut tensors = BTreeMap::new();
        for (name, array) in &self.arrays {
            let dtype = serde_json::from_value(array.dtype.into())
                .map_err(|_| anyhow!("{name:?} has a type that safetensors lacks, {}", array.dtype))?;
            let shape = array.shape.iter().map(|&extent| extent as usize).collect();
            let earlier = tensors.insert(name, TensorView::new(dtype, shape, array.data)?);
            ensure!(earlier.is_none(), "the state has two arrays named {name:?}");
        }
        let owed: Vec<_> = manifest.cursor.owed.ranges().iter().map(|range| [range.start, range.end]).collect();
        self.metadata.extend([
            ("step".into(), manifest.step.to_string()),
            ("cursor".into(), serde_json::json!({ "next": manifest.cursor.next, "owed": owed }).to_string()),
        ]);

        let folder = out.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
        let scratch = tempfile::Builder::new().prefix(".instep-export-").tempdir_in(folder)?;
        let draft = scratch.path().join("draft");
        safetensors::serialize_to_file(tensors, Some(self.metadata), &draft)?;
        std::fs::File::open(&draft)?.sync_all()?;
        std::fs::rename(&draft, out)?;
        Ok(std::fs::File::open(folder)?.sync_all()?)
    }
}

/// The arrays whose nodes in a Python worker's tree have a type of their own: see `python/instep/_state.py`.
fn saved_as_bytes<'a>(image: &Image<'a>) -> Vec<&'a str> {
    // Quotes inside the tree's strings are escaped, so only an array's node has this text.
    let nodes = image.meta.split(r#"{"array":""#).skip(1);
    let has_own_type = |node: &str| node.split_once('"').is_some_and(|(_kind, rest)| rest.starts_with(r#","dtype":"#));
    nodes.zip(&image.arrays).filter(|(node, _)| has_own_type(node)).map(|(_, array)| array.name).collect()
}
