//! The `[model]` table, and the tensors that it stands for.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Model {
    pub tensors: u32,
    /// All tensors together, per worker per step.
    pub bytes: u64,
    #[serde(default)]
    pub sizes: Sizes,
    #[serde(default = "only_f32")]
    pub dtypes: Vec<Element>,
    #[serde(default = "three")]
    pub state_ratio: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sizes {
    #[default]
    Transformer,
    Zipf,
    Equal,
}

/// An element type. It isn't the runtime's own, because the checker reads workloads and shares nothing with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Element {
    F16,
    Bf16,
    F32,
    F64,
    I32,
    I64,
}

impl Element {
    pub fn size(self) -> u64 {
        match self {
            Self::F16 | Self::Bf16 => 2,
            Self::F32 | Self::I32 => 4,
            Self::F64 | Self::I64 => 8,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TensorSpec {
    pub name: String,
    pub dtype: Element,
    pub shape: Vec<u64>,
}

impl TensorSpec {
    pub fn elements(&self) -> u64 {
        self.shape.iter().product()
    }

    pub fn bytes(&self) -> u64 {
        self.elements() * self.dtype.size()
    }
}

const WIDTH: u64 = 2048;
const STEM: [(&str, u64); 4] = [
    ("embed_tokens.weight", 50_272 * WIDTH),
    ("embed_positions.weight", 2050 * WIDTH),
    ("final_layer_norm.weight", WIDTH),
    ("final_layer_norm.bias", WIDTH),
];
const LAYER: [(&str, u64); 16] = [
    ("self_attn.k_proj.weight", WIDTH * WIDTH),
    ("self_attn.k_proj.bias", WIDTH),
    ("self_attn.v_proj.weight", WIDTH * WIDTH),
    ("self_attn.v_proj.bias", WIDTH),
    ("self_attn.q_proj.weight", WIDTH * WIDTH),
    ("self_attn.q_proj.bias", WIDTH),
    ("self_attn.out_proj.weight", WIDTH * WIDTH),
    ("self_attn.out_proj.bias", WIDTH),
    ("self_attn_layer_norm.weight", WIDTH),
    ("self_attn_layer_norm.bias", WIDTH),
    ("fc1.weight", 4 * WIDTH * WIDTH),
    ("fc1.bias", 4 * WIDTH),
    ("fc2.weight", 4 * WIDTH * WIDTH),
    ("fc2.bias", WIDTH),
    ("final_layer_norm.weight", WIDTH),
    ("final_layer_norm.bias", WIDTH),
];

impl Model {
    /// The tensors in forward order, so the last is ready first. They are flat, with at least one element each.
    pub fn specs(&self) -> Vec<TensorSpec> {
        let dtypes = self.dtypes.iter().copied().cycle();
        let parts: Vec<_> = (0..self.tensors as usize).map(|index| self.proportion(index)).zip(dtypes).collect();
        let unscaled: f64 = parts.iter().map(|((_, weight), dtype)| weight * dtype.size() as f64).sum();
        let scale = self.bytes as f64 / unscaled;
        let spec = |((name, weight), dtype): ((String, f64), Element)| TensorSpec {
            name,
            dtype,
            shape: vec![((weight * scale).round() as u64).max(1)],
        };
        parts.into_iter().map(spec).collect()
    }

    /// Model and optimizer state together.
    pub fn state_bytes(&self) -> u64 {
        (self.bytes as f64 * self.state_ratio).round() as u64
    }

    /// A tensor's name, and its element count before scaling.
    fn proportion(&self, index: usize) -> (String, f64) {
        match (self.sizes, index.checked_sub(STEM.len())) {
            (Sizes::Equal, _) => (format!("tensor.{index}"), 1.0),
            (Sizes::Zipf, _) => (format!("tensor.{index}"), 1.0 / (index + 1) as f64),
            (Sizes::Transformer, None) => (STEM[index].0.to_owned(), STEM[index].1 as f64),
            (Sizes::Transformer, Some(inner)) => {
                let (name, elements) = LAYER[inner % LAYER.len()];
                (format!("layers.{}.{name}", inner / LAYER.len()), elements as f64)
            }
        }
    }
}

fn only_f32() -> Vec<Element> {
    vec![Element::F32]
}

fn three() -> f64 {
    3.0
}
