//! Draws a version graph as text, one version a line, children above their predecessors.

/// The lines that run down the page. Each lane waits for one id.
pub struct Graph<Id> {
    lanes: Vec<Option<Id>>,
}

impl<Id: Copy + PartialEq> Graph<Id> {
    pub fn new() -> Self {
        Self { lanes: Vec::new() }
    }

    /// Returns the lane that waits for `id`; if there is none, the first free lane does from now.
    fn claim_lane(&mut self, id: Id) -> usize {
        let find_lane = |value| self.lanes.iter().position(|lane| *lane == value);
        let index = find_lane(Some(id)).or_else(|| find_lane(None)).unwrap_or(self.lanes.len());
        self.lanes.resize(self.lanes.len().max(index + 1), None);
        self.lanes[index] = Some(id);
        index
    }

    /// Returns the drawing of the next version: `marker` in its lane, joined sideways to the lanes
    /// of its other children, which end here, and of its other predecessors.
    pub fn draw_row(&mut self, id: Id, predecessors: &[Id], marker: char) -> String {
        let column = self.claim_lane(id);
        let above = self.lanes.clone();
        self.lanes.iter_mut().filter(|lane| **lane == Some(id)).for_each(|lane| *lane = None);
        self.lanes[column] = predecessors.first().copied();
        let mut joined: Vec<usize> =
            (0..above.len()).filter(|&index| above[index] == Some(id)).collect();
        joined.extend(predecessors.iter().skip(1).map(|&other| self.claim_lane(other)));
        let span = joined.iter().fold(column..=column, |span, &index| {
            index.min(*span.start())..=index.max(*span.end())
        });
        let mut row = String::new();
        for (index, below) in self.lanes.iter().enumerate() {
            let (up, down) = (above.get(index).is_some_and(Option::is_some), below.is_some());
            let (left, right) = (index > *span.start(), index < *span.end());
            row.push(match (span.contains(&index), joined.contains(&index)) {
                _ if index == column => marker,
                (_, true) => draw_junction(up, down, left, right),
                _ if down => '│',
                (true, _) => '─',
                (false, _) => ' ',
            });
            row.push(if span.contains(&index) && right { '─' } else { ' ' });
        }
        while self.lanes.pop_if(|lane| lane.is_none()).is_some() {}
        row
    }
}

/// Returns the character with lines in the given directions.
fn draw_junction(up: bool, down: bool, left: bool, right: bool) -> char {
    let [through, to_left, to_right] = match (up, down) {
        (true, true) => ['┼', '┤', '├'],
        (true, false) => ['┴', '╯', '╰'],
        (false, _) => ['┬', '╮', '╭'],
    };
    match (left, right) {
        (true, true) => through,
        (true, false) => to_left,
        (false, _) => to_right,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn draw_graph(versions: &[(char, &str)]) -> Vec<String> {
        let mut graph = Graph::new();
        let draw_row = |&(id, predecessors): &(char, &str)| {
            graph.draw_row(id, &predecessors.chars().collect::<Vec<_>>(), id).trim_end().to_owned()
        };
        versions.iter().map(draw_row).collect()
    }

    #[test]
    fn fork_and_merge_use_two_lanes() {
        let rows = draw_graph(&[('d', "bc"), ('c', "a"), ('b', "a"), ('a', "")]);
        assert_eq!(rows, ["d─╮", "│ c", "b │", "a─╯"]);
    }

    #[test]
    fn joins_pass_under_unrelated_lanes() {
        let rows = draw_graph(&[('e', "a"), ('d', "x"), ('c', "ax"), ('a', ""), ('x', "")]);
        assert_eq!(rows, ["e", "│ d", "│ ├─c", "a─│─╯", "  x"]);
    }
}
