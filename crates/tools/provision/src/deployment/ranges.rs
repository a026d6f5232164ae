//! Ranges of controllers, such as `box1_east..box12_east`.

use std::collections::HashMap;

/// The controllers, with each run of digits in their names compared as a number.
pub struct NaturalOrder<'a> {
    names: &'a [String],
    sorted: Vec<u32>,
    /// Each name's position in `sorted`.
    places: HashMap<&'a str, usize>,
}

impl<'a> NaturalOrder<'a> {
    pub fn of(names: &'a [String]) -> Self {
        let mut sorted = Vec::from_iter(0..names.len() as u32);
        sorted.sort_by_cached_key(|&it| key(&names[it as usize]));
        let places = sorted.iter().map(|&it| &*names[it as usize]).zip(0..).collect();
        Self { names, sorted, places }
    }

    /// The numbers of the controllers that a name or a range stands for.
    pub fn range(&self, item: &str) -> Result<&[u32], String> {
        let place = |name: &str| {
            self.places.get(name.trim()).copied().ok_or_else(|| {
                let hint = trace::Hint::new(name, self.names.iter().map(String::as_str));
                format!("there is no controller `{name}`{hint}")
            })
        };
        let ends = item.split_once("..").filter(|_| !self.places.contains_key(item));
        let (first, last) = ends.unwrap_or((item, item));
        let range = self.sorted.get(place(first)?..=place(last)?).filter(|it| !it.is_empty());
        range.ok_or_else(|| format!("the range `{item}` runs backwards"))
    }
}

/// Each piece of text, with the length and the digits of the number after it.
fn key(mut name: &str) -> Vec<(&str, usize, &str)> {
    let mut key = Vec::new();
    while !name.is_empty() {
        let rest = name.trim_start_matches(|it: char| !it.is_ascii_digit());
        let after = rest.trim_start_matches(|it: char| it.is_ascii_digit());
        let number = rest[..rest.len() - after.len()].trim_start_matches('0');
        key.push((&name[..name.len() - rest.len()], number.len(), number));
        name = after;
    }
    key
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_counts_as_one_wherever_it_stands_in_a_name() {
        let names =
            ["b10_e", "b1_e", "b20_e", "b2_e", "b3_e", "c009", "c10", "c8"].map(String::from);
        let order = NaturalOrder::of(&names);
        assert_eq!(order.range("b1_e..b3_e"), Ok(&[1, 3, 4][..]));
        assert_eq!(order.range("b3_e..b20_e"), Ok(&[4, 0, 2][..]));
        assert_eq!(order.range("c8..c10"), Ok(&[7, 5, 6][..]));
        assert!(order.range("b10_e..b3_e").unwrap_err().contains("runs backwards"));
    }
}
