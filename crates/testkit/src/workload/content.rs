//! Synthetic bytes with the compressibility of real assets.

use fastrand::Rng;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ContentKind {
    /// Block-compressed pixels: slowly changing end colours and noisy selectors.
    Texture,
    /// A text scene: nodes with repeated keys and random numbers.
    Scene,
    /// A binary level: fixed-size records with counters, coordinates and names.
    Level,
    Incompressible,
    /// Alternating runs of 32 random and 32 constant bytes.
    HalfCompressible,
}

const NODE_TYPES: [&str; 8] = [
    "MeshInstance3D",
    "StaticBody3D",
    "CollisionShape3D",
    "OmniLight3D",
    "AnimationPlayer",
    "AudioStreamPlayer3D",
    "NavigationRegion3D",
    "GPUParticles3D",
];
const PROPERTIES: [&str; 8] = [
    "cast_shadow = 1\nlod_bias = 1.0\ngi_mode = 2\n",
    "collision_layer = 3\ncollision_mask = 3\n",
    "light_color = Color(1, 0.94, 0.82, 1)\nshadow_enabled = true\n",
    "visible = false\n",
    "layers = 2\nskeleton = NodePath(\"../Skeleton3D\")\n",
    "autoplay = true\nbus = &\"Effects\"\n",
    "process_mode = 3\n",
    "metadata/_edit_lock_ = true\n",
];

impl ContentKind {
    pub fn get_extension(self) -> &'static str {
        match self {
            Self::Texture => "dds",
            Self::Scene => "tscn",
            Self::Level => "wad",
            Self::Incompressible | Self::HalfCompressible => "bin",
        }
    }

    /// Appends `length` new bytes to `output`.
    pub fn append_bytes(self, rng: &mut Rng, length: usize, output: &mut Vec<u8>) {
        let end = output.len() + length;
        output.reserve(length + 1024);
        let append_record = match self {
            Self::Texture => append_texture_blocks,
            Self::Scene => append_scene_node,
            Self::Level => append_level_records,
            Self::Incompressible => append_random_run,
            Self::HalfCompressible => append_half_random_run,
        };
        while output.len() < end {
            append_record(rng, output);
        }
        output.truncate(end);
    }
}

fn append_random_run(rng: &mut Rng, output: &mut Vec<u8>) {
    for _ in 0..4 {
        output.extend_from_slice(&rng.u64(..).to_le_bytes());
    }
}

fn append_half_random_run(rng: &mut Rng, output: &mut Vec<u8>) {
    append_random_run(rng, output);
    output.extend_from_slice(&[0; 32]);
}

fn append_texture_blocks(rng: &mut Rng, output: &mut Vec<u8>) {
    let mut colors = rng.u32(..);
    let is_flat = rng.u8(..8) == 0;
    for _ in 0..32 {
        let bits = rng.u64(..);
        if !is_flat && bits & 1 == 0 {
            colors = colors.wrapping_add(bits as u32 & 0x0822_0822);
        }
        let selectors = if is_flat { 0xaaaa_aaaa } else { (bits >> 32) as u32 };
        output.extend_from_slice(&colors.to_le_bytes());
        output.extend_from_slice(&selectors.to_le_bytes());
    }
}

fn append_digits(rng: &mut Rng, digit_count: usize, output: &mut Vec<u8>) {
    let bytes = rng.u64(..).to_le_bytes();
    output.extend(bytes[..digit_count].iter().map(|byte| b'0' + byte % 10));
}

fn append_scene_node(rng: &mut Rng, output: &mut Vec<u8>) {
    let node_type = NODE_TYPES[rng.usize(..NODE_TYPES.len())].as_bytes();
    for part in [b"[node name=\"", &node_type[..6]] {
        output.extend_from_slice(part);
    }
    append_digits(rng, 4, output);
    for part in [b"\" type=\"", node_type, b"\" parent=\"Level/Room"] {
        output.extend_from_slice(part);
    }
    append_digits(rng, 2, output);
    output.extend_from_slice(b"\"]\ntransform = Transform3D(1, 0, 0, 0, 1, 0, 0, 0, 1");
    for _ in 0..3 {
        output.extend_from_slice(b", ");
        append_digits(rng, 2, output);
        output.push(b'.');
        append_digits(rng, 4, output);
    }
    output.extend_from_slice(b")\nmesh = ExtResource(\"");
    append_digits(rng, 3, output);
    output.extend_from_slice(b"\")\n");
    output.extend_from_slice(PROPERTIES[rng.usize(..PROPERTIES.len())].as_bytes());
    output.push(b'\n');
}

fn append_level_records(rng: &mut Rng, output: &mut Vec<u8>) {
    let (first_index, mut x, mut y) = (rng.u16(..), rng.u16(..), rng.u16(..));
    let material = &NODE_TYPES[rng.usize(..NODE_TYPES.len())].as_bytes()[..8];
    for offset in 0..16 {
        let bits = rng.u64(..).to_le_bytes();
        x = x.wrapping_add(u16::from(bits[0] & 0xf8));
        y = y.wrapping_sub(u16::from(bits[1] & 0xf8));
        for field in [first_index.wrapping_add(offset), x, y, u16::from(bits[2])] {
            output.extend_from_slice(&field.to_le_bytes());
        }
        output.extend_from_slice(material);
        output.extend_from_slice(&[bits[3] & 1, 0, 0, 0, 0xff, 0xff, 0, 0]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kinds_have_the_stated_compression_ratios() {
        for (kind, expected_ratios) in [
            (ContentKind::Texture, 1.2..1.7),
            (ContentKind::Scene, 5.7..7.9),
            (ContentKind::Level, 2.2..3.0),
            (ContentKind::Incompressible, 0.99..1.01),
            (ContentKind::HalfCompressible, 1.8..2.0),
        ] {
            let mut content = Vec::new();
            kind.append_bytes(&mut Rng::with_seed(1), 100_001, &mut content);
            let ratio =
                content.len() as f64 / zstd::bulk::compress(&content, 3).unwrap().len() as f64;
            assert_eq!(content.len(), 100_001);
            assert!(expected_ratios.contains(&ratio), "kind={kind:?} ratio={ratio}");
        }
    }
}
