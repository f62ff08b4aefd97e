//! Nested Python state as a list of arrays and a JSON tree of everything else. This runs after every step.
//!
//! In the tree, `None`, booleans, integers, finite floats, strings and lists are themselves. The rest are
//! `{"dict": [[key, value], ...]}` sorted by key, `{"tuple": [...]}`, `{"float": "inf"}`, and `{"array": kind}`,
//! which stands for the next array of the list. `python/instep/_state/tree.py` reads it back.
//!
//! The node of a subclass has a `"class"` too (`python/instep/_state/classes.py`), and is `{"list": [...]}` for a list and
//! `{"str": "..."}` for a string. That of a `DTensor` has a `"placement"` (`python/instep/_state/shards.py`).
//! The outermost node has no class, and has the keys of `python/instep/_state/structure.py`.

use std::borrow::Cow;
use std::fmt::Write;
use std::ops::Range;

use instep_worker::rows::OwnBytes;
use instep_worker::{Shape, UserError};
use numpy::{PyUntypedArray, PyUntypedArrayMethods};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::array::{Element, Pinned};
use crate::error::{misuse, unsupported};
use crate::mirror::Mirror;
use crate::sharing::{self, Layout};
use crate::tensor::{Tensor, local_part};

/// The view of a larger tensor is not kept, so that its memory is freed as soon as `apply` replaces it.
const LARGEST_KEPT_VIEW: usize = 256 << 10;

const SHORTEST_KEPT_TEXT: usize = 1 << 10;

const TORCH_NODE: &str = r#"{"array":"torch"}"#;

/// Deeper than any real state, and shallow enough that a container that holds itself can't overflow the stack.
const MAX_DEPTH: usize = 64;

/// The key that a safetensors file has for its own use, so no array may have it as its name.
const RESERVED_NAME: &str = "__metadata__";

pub struct Leaf {
    /// Its place in [`Flat::names`].
    pub name: Range<usize>,
    pub element: &'static Element,
    pub data: Data,
    /// Where the user's own array begins, if in host memory. `data` may be a copy.
    pub address: Option<usize>,
    /// If `data` has only some rows of the array.
    pub whole: Option<Whole>,
}

#[derive(Clone)]
pub struct Whole {
    pub shape: Shape,
    /// The number of the first element that this process has.
    pub first: u64,
}

/// What `describe_shard` has said of a `DTensor`. It holds while that has this `_spec` and a local part of this shape.
struct Distribution {
    spec: Py<PyAny>,
    local_shape: Option<Shape>,
    node: String,
    whole: Option<Whole>,
}

/// A `DTensor`'s node, and the fields of its [`Whole`].
type Described = (String, Option<(Vec<u64>, u64)>);

pub enum Data {
    Host(Pinned),
    /// With its room in the [`Mirror`].
    Mirrored(Shape, Range<usize>),
}

impl Data {
    pub fn shape(&self) -> &Shape {
        match self {
            Self::Host(array) => &array.shape,
            Self::Mirrored(shape, _) => shape,
        }
    }
}

#[derive(Default)]
pub struct Flat {
    /// Without one, every tensor on an accelerator is copied at once.
    pub mirror: Option<Mirror>,
    pub tree: String,
    pub leaves: Vec<Leaf>,
    /// The leaves' names, end to end. Each has the keys that lead to its array, joined by slashes.
    pub names: String,
    /// See [`sharing::describe`].
    pub sharing: String,
}

impl OwnBytes for Flat {
    fn bytes(&self, array: usize) -> &[u8] {
        match &self.leaves[array].data {
            Data::Host(array) => array.bytes(),
            Data::Mirrored(_, room) => &self.mirror.as_ref().map_or(&[][..], Mirror::bytes)[room.clone()],
        }
    }

    fn fetch(&self, parts: &[&[u8]]) -> Result<(), UserError> {
        Ok(self.mirror.as_ref().map_or(Ok(()), |mirror| mirror.fetch(parts))?)
    }

    fn hash_in_place(&self, blocks: &[u64], parts: &[&[u8]]) -> Result<Option<u64>, UserError> {
        Ok(self.mirror.as_ref().map_or(Ok(None), |mirror| mirror.hash_in_place(blocks, parts))?)
    }

    fn is_on_device(&self, part: &[u8]) -> bool {
        self.mirror.as_ref().is_some_and(|mirror| mirror.has(part))
    }

    fn sums_of_rounds(&self, blocks: &[u64], parts: &[&[u8]]) -> Result<Vec<u8>, UserError> {
        Ok(self.mirror.as_ref().expect("the parts are on a device").sums_of_rounds(blocks, parts)?)
    }
}

/// What is slow to make, and is mostly the same from one reading of a state to the next.
#[derive(Default)]
pub struct Memo {
    /// NumPy views of small PyTorch tensors, by the index of the leaf. A view keeps its memory alive.
    views: Vec<Option<(&'static Element, Pinned)>>,
    /// Long strings with their JSON, in the order of the walk. An optimizer's table of tensors is one.
    texts: Vec<(Py<PyString>, String)>,
    /// By the index of the leaf.
    distributions: FxHashMap<usize, Distribution>,
    /// The leaves' names, if they were unique as they came.
    unique_names: (String, Vec<Range<usize>>),
}

/// Where the user's own value lies, as `portable` tells it.
#[derive(FromPyObject)]
enum Original<'py> {
    InHostMemory(Bound<'py, PyUntypedArray>),
    OnAccelerator(Layout),
}

/// Flattens the present state of an `instep._replica.Replica`.
///
/// Its `portable(value, name)` turns whatever is not a plain NumPy array into its node, such an array, and its
/// [`Original`] unless it is immutable. Its `describe_class(value, name)` gives the class of a container. Either may raise.
pub fn flatten(replica: &Bound<'_, PyAny>, memo: &mut Memo, mirror: Option<Mirror>) -> PyResult<Flat> {
    let py = replica.py();
    let state = replica.call_method0(intern!(py, "current"))?;
    let portable = &replica.getattr(intern!(py, "portable"))?;
    let describe_class = &replica.getattr(intern!(py, "describe_class"))?;
    let describe_shard = &replica.getattr(intern!(py, "describe_shard"))?;
    let mut walk = Walk {
        flat: Flat { mirror, leaves: Vec::with_capacity(memo.unique_names.1.len()), ..Flat::default() },
        path: String::new(),
        layouts: Vec::with_capacity(memo.unique_names.1.len()),
        memo,
        long_texts: 0,
        portable,
        describe_class,
        describe_shard,
    };
    walk.value(&state, 0)?;
    walk.memo.views.truncate(walk.flat.leaves.len());
    walk.memo.texts.truncate(walk.long_texts);
    let further_keys: String = replica.call_method1(intern!(py, "note_read"), (&state,))?.extract()?;
    if !further_keys.is_empty() {
        let tree = &mut walk.flat.tree;
        if state.is_instance_of::<PyList>() {
            tree.insert_str(0, r#"{"list":"#);
        } else {
            tree.pop();
        }
        tree.extend([&further_keys, "}"]);
    }
    make_names_unique(&mut walk.flat, &mut walk.memo.unique_names);
    walk.flat.sharing = sharing::describe(walk.layouts);
    Ok(walk.flat)
}

/// The tree, the sharing, and the arrays' names and values.
type Image<'py> = (String, String, Vec<String>, Vec<Bound<'py, PyUntypedArray>>);

/// A copy of a replica's state, as its `restore` takes one. With it, a state can be saved and loaded without a job.
#[pyfunction]
pub fn image_of<'py>(replica: &Bound<'py, PyAny>) -> PyResult<Image<'py>> {
    let Flat { tree, leaves, names, sharing, .. } = flatten(replica, &mut Memo::default(), None)?;
    let arrays = leaves
        .iter()
        .map(|leaf| match &leaf.data {
            Data::Host(array) => array.copy(replica.py()),
            Data::Mirrored(..) => unreachable!("there is no mirror"),
        })
        .collect::<PyResult<_>>()?;
    Ok((tree, sharing, leaves.into_iter().map(|leaf| names[leaf.name].to_owned()).collect(), arrays))
}

/// The keys `1` and `"1"`, or `"a/b"` and `"a"` then `"b"`, lead to one name.
fn make_names_unique(Flat { leaves, names, .. }: &mut Flat, known: &mut (String, Vec<Range<usize>>)) {
    if *names == known.0 && leaves.iter().map(|leaf| &leaf.name).eq(&known.1) {
        return;
    }
    let given = names.clone();
    let mut seen = FxHashSet::from_iter([Cow::Borrowed(RESERVED_NAME)]);
    for leaf in leaves.iter_mut() {
        let mut name = Cow::Borrowed(&given[leaf.name.clone()]);
        while seen.contains(&name) {
            name.to_mut().push('\'');
        }
        if name.len() != leaf.name.len() {
            leaf.name = append(names, &name);
        }
        seen.insert(name);
    }
    if *names == given {
        *known = (given, leaves.iter().map(|leaf| leaf.name.clone()).collect());
    }
}

fn append(names: &mut String, name: &str) -> Range<usize> {
    names.push_str(name);
    names.len() - name.len()..names.len()
}

struct Walk<'a, 'py> {
    flat: Flat,
    path: String,
    /// With the index of the leaf.
    layouts: Vec<(usize, Layout)>,
    memo: &'a mut Memo,
    /// How many of [`Memo::texts`] it has passed.
    long_texts: usize,
    portable: &'a Bound<'py, PyAny>,
    describe_class: &'a Bound<'py, PyAny>,
    describe_shard: &'a Bound<'py, PyAny>,
}

impl<'py> Walk<'_, 'py> {
    fn value(&mut self, value: &Bound<'py, PyAny>, depth: usize) -> PyResult<()> {
        if depth > MAX_DEPTH {
            return Err(misuse(format!("the state is nested over {MAX_DEPTH} deep; does it contain itself?")));
        }
        let tensor = Tensor::of(value);
        if let Some(tensor) = &tensor
            && self.known_tensor(value, tensor)?
        {
            Ok(())
        } else if let Ok(array) = value.cast_exact::<PyUntypedArray>()
            && let Some(element) = Element::described_by(&array.dtype())
        {
            self.array(r#"{"array":"numpy"}"#, element, array, Some(Layout::of(array)))
        } else if value.is_instance_of::<PyString>() && !value.is_exact_instance_of::<PyString>() {
            self.flat.tree.push_str(r#"{"str":"#);
            scalar(value, &mut self.flat.tree)?;
            self.end_node(value, true)
        } else if let Ok(text) = value.cast::<PyString>()
            && text.to_str()?.len() >= SHORTEST_KEPT_TEXT
        {
            self.long_text(text)
        } else if scalar(value, &mut self.flat.tree)? {
            Ok(())
        } else if let Ok(dict) = value.cast::<PyDict>() {
            self.dict(dict, depth)?;
            self.end_node(value, depth > 0 && !value.is_exact_instance_of::<PyDict>())
        } else if let Ok(list) = value.cast::<PyList>() {
            if depth == 0 || value.is_exact_instance_of::<PyList>() {
                return self.sequence("[", list.iter(), depth);
            }
            self.sequence(r#"{"list":["#, list.iter(), depth)?;
            self.end_node(value, true)
        } else if let Ok(tuple) = value.cast::<PyTuple>() {
            self.sequence(r#"{"tuple":["#, tuple.iter(), depth)?;
            self.end_node(value, !value.is_exact_instance_of::<PyTuple>())
        } else if tensor.is_none()
            && let Cow::Owned(local) = local_part(value)
        {
            self.distributed(value, &local, depth)
        } else {
            let (node, array, original): (String, Bound<'py, PyUntypedArray>, Option<Original<'py>>) =
                self.portable.call1((value, &self.path))?.extract()?;
            let element = Element::described_by(&array.dtype())
                .ok_or_else(|| unsupported(format!("{:?} in the state is {}", self.path, array.dtype())))?;
            let layout = original.map(|original| match original {
                Original::InHostMemory(array) => Layout::of(&array),
                Original::OnAccelerator(layout) => layout,
            });
            self.array(&node, element, &array, layout)?;
            if let Some(tensor) = tensor.filter(|tensor| node == TORCH_NODE && tensor.len() <= LARGEST_KEPT_VIEW)
                && array.is_c_contiguous()
                && crate::array::addresses(&array) == tensor.addresses()
            {
                self.memo.views[self.flat.leaves.len() - 1] = Some((element, Pinned::new(&array)?));
            }
            Ok(())
        }
    }

    /// The local part is the leaf. Where it lies depends on the number of processes, so that is no part of the state.
    fn distributed(&mut self, value: &Bound<'py, PyAny>, local: &Bound<'py, PyAny>, depth: usize) -> PyResult<()> {
        let (start, layouts, index) = (self.flat.tree.len(), self.layouts.len(), self.flat.leaves.len());
        let (spec, local_shape) = (value.getattr(intern!(value.py(), "_spec"))?, Tensor::of(local).map(|it| it.shape));
        let holds =
            |known: &Distribution| known.spec.is(&spec) && local_shape.is_some() && known.local_shape == local_shape;
        if !self.memo.distributions.get(&index).is_some_and(holds) {
            let (node, whole): Described = self.describe_shard.call1((value, &self.path))?.extract()?;
            let whole = whole.map(|(shape, first)| Whole { shape: shape.into(), first });
            self.memo.distributions.insert(index, Distribution { spec: spec.unbind(), local_shape, node, whole });
        }
        self.value(local, depth)?;
        let Distribution { node, whole, .. } = &self.memo.distributions[&index];
        self.flat.tree.replace_range(start.., node);
        self.layouts.truncate(layouts);
        self.flat.leaves[index].whole = whole.clone();
        Ok(())
    }

    fn long_text(&mut self, text: &Bound<'py, PyString>) -> PyResult<()> {
        let texts = &mut self.memo.texts;
        if !texts.get(self.long_texts).is_some_and(|(known, _)| known.is(text)) {
            let mut json = String::new();
            scalar(text, &mut json)?;
            let replaced = self.long_texts..texts.len().min(self.long_texts + 1);
            texts.splice(replaced, [(text.clone().unbind(), json)]);
        }
        self.flat.tree.push_str(&texts[self.long_texts].1);
        self.long_texts += 1;
        Ok(())
    }

    /// Adds the leaf of a tensor that needs no Python, and says whether it was one.
    fn known_tensor(&mut self, value: &Bound<'py, PyAny>, tensor: &Tensor) -> PyResult<bool> {
        // `portable` refuses some attributes.
        if !value.getattr(intern!(value.py(), "__dict__"))?.is_empty()? {
            return Ok(false);
        }
        let (data, device) = if let Some(array) = self.kept_view(tensor) {
            (Data::Host(array), None)
        } else if !tensor.is_on_host()
            && let Some(mirror) = &mut self.flat.mirror
        {
            (
                Data::Mirrored(tensor.shape.clone(), mirror.add(value, tensor.len())),
                Some(mirror.device_name(value, tensor.device)?),
            )
        } else {
            return Ok(false);
        };
        self.leaf(TORCH_NODE, tensor.element, data, Some(Layout::of_tensor(tensor, device)));
        Ok(true)
    }

    fn kept_view(&self, tensor: &Tensor) -> Option<Pinned> {
        let (element, array) = self.memo.views.get(self.flat.leaves.len())?.as_ref()?;
        let is_alike = std::ptr::eq(*element, tensor.element) && array.shape.iter().eq(&tensor.shape);
        (is_alike && array.addresses.start == tensor.address && tensor.is_on_host() && tensor.is_contiguous())
            .then(|| array.clone_ref(self.portable.py()))
    }

    fn array(
        &mut self,
        node: &str,
        element: &'static Element,
        array: &Bound<'py, PyUntypedArray>,
        layout: Option<Layout>,
    ) -> PyResult<()> {
        let index = self.flat.leaves.len();
        let views = &mut self.memo.views;
        views.resize_with(views.len().max(index + 1), || None);
        views[index] = None;
        self.leaf(node, element, Data::Host(Pinned::new(array)?), layout);
        Ok(())
    }

    fn leaf(&mut self, node: &str, element: &'static Element, data: Data, layout: Option<Layout>) {
        let address = layout.as_ref().and_then(Layout::host_address);
        self.layouts.extend(layout.map(|layout| (self.flat.leaves.len(), layout)));
        self.flat.tree.push_str(node);
        let name = append(&mut self.flat.names, &self.path);
        self.flat.leaves.push(Leaf { name, element, data, address, whole: None });
    }

    /// Closes the node of a container or a string whose contents have been written.
    fn end_node(&mut self, container: &Bound<'py, PyAny>, has_class: bool) -> PyResult<()> {
        if has_class {
            let class: String = self.describe_class.call1((container, &self.path))?.extract()?;
            self.flat.tree.extend([r#","class":"#, &class]);
        }
        self.flat.tree.push('}');
        Ok(())
    }

    fn dict(&mut self, dict: &Bound<'py, PyDict>, depth: usize) -> PyResult<()> {
        let mut keys = String::new();
        let mut items = Vec::with_capacity(dict.len());
        for (key, value) in dict {
            let start = keys.len();
            if !write_key(&key, &mut keys, depth)? {
                let kind = key.get_type().name()?;
                return Err(unsupported(format!("a key under {:?} in the state is a {kind}", self.path)));
            }
            items.push((start..keys.len(), value));
        }
        // Workers may have filled their dicts in different orders, and must still agree on every byte.
        items.sort_unstable_by_key(|(key, _)| &keys[key.clone()]);
        self.flat.tree.push_str(r#"{"dict":["#);
        for (index, (key, value)) in items.iter().enumerate() {
            crate::prefetch::tensors_after(index, items.len(), |later| &items[later].1);
            let key = &keys[key.clone()];
            self.flat.tree.extend([if index == 0 { "[" } else { ",[" }, key, ","]);
            self.child(key.trim_matches('"'), value, depth)?;
            self.flat.tree.push(']');
        }
        self.flat.tree.push(']');
        Ok(())
    }

    fn sequence(&mut self, open: &str, items: impl Iterator<Item = Bound<'py, PyAny>>, depth: usize) -> PyResult<()> {
        self.flat.tree.push_str(open);
        for (index, item) in items.enumerate() {
            if index > 0 {
                self.flat.tree.push(',');
            }
            self.child(&index.to_string(), &item, depth)?;
        }
        self.flat.tree.push(']');
        Ok(())
    }

    fn child(&mut self, key: &str, value: &Bound<'py, PyAny>, depth: usize) -> PyResult<()> {
        let parent = self.path.len();
        self.path.extend([if depth == 0 { "" } else { "/" }, key]);
        self.value(value, depth + 1)?;
        self.path.truncate(parent);
        Ok(())
    }
}

/// Writes a scalar or a tuple of them, and says whether the key was one.
fn write_key(key: &Bound<'_, PyAny>, out: &mut String, depth: usize) -> PyResult<bool> {
    if scalar(key, out)? {
        return Ok(true);
    }
    let Ok(tuple) = key.cast::<PyTuple>() else {
        // NumPy's integers equal Python's as keys.
        return Ok(key.extract::<i64>().is_ok_and(|number| write!(out, "{number}").is_ok()));
    };
    out.push_str(r#"{"tuple":["#);
    for (index, item) in tuple.iter().enumerate() {
        if index > 0 {
            out.push(',');
        }
        if depth > MAX_DEPTH || !write_key(&item, out, depth + 1)? {
            return Ok(false);
        }
    }
    out.push_str("]}");
    Ok(true)
}

/// Writes one of Python's own scalars, and says whether the value was one.
fn scalar(value: &Bound<'_, PyAny>, out: &mut String) -> PyResult<bool> {
    if let Ok(text) = value.cast::<PyString>() {
        let text = text.to_str()?;
        if text.bytes().any(|byte| byte < b' ' || byte == b'"' || byte == b'\\') {
            out.push_str(&serde_json::Value::from(text).to_string());
        } else {
            out.extend(["\"", text, "\""]);
        }
    } else if value.is_none() {
        out.push_str("null");
    } else if let Ok(flag) = value.cast_exact::<PyBool>() {
        out.push_str(if flag.is_true() { "true" } else { "false" });
    } else if value.is_exact_instance_of::<PyInt>() {
        out.push_str(value.str()?.to_str()?);
    } else if let Ok(number) = value.cast_exact::<PyFloat>().map(|number| number.value()) {
        // `{:?}` always reads back as the same float, never as an integer.
        out.push_str(&if number.is_finite() { format!("{number:?}") } else { format!(r#"{{"float":"{number}"}}"#) });
    } else {
        return Ok(false);
    }
    Ok(true)
}
