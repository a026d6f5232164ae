//! A model as the blocks of each controller, and its Lustre text and placement.

use std::fmt::{self, Write};

const EQUIPMENT: &str = include_str!("equipment.lus");

pub struct Model {
    pub title: String,
    /// The nodes that the blocks call, besides the common equipment.
    pub nodes: String,
    pub controllers: Vec<Controller>,
}

#[derive(Default)]
pub struct Controller {
    pub name: String,
    /// The comment above its blocks.
    heading: String,
    inputs: Vec<Variable>,
    outputs: Vec<Variable>,
    locals: Vec<Variable>,
    pub blocks: Vec<Block>,
}

struct Variable {
    name: String,
    type_name: String,
}

pub struct Block {
    defines: Vec<String>,
    call: String,
}

impl Model {
    pub fn placement(&self) -> String {
        let mut csv = String::from("signal,controller\n");
        for Controller { name, inputs, blocks, .. } in &self.controllers {
            let inputs = inputs.iter().map(|input| &input.name);
            for signal in inputs.chain(blocks.iter().map(|block| &block.defines[0])) {
                writeln!(csv, "{signal},{name}").expect("a string takes any text");
            }
        }
        csv
    }

    /// One line of declarations for each controller.
    fn declarations(&self, of: impl Fn(&Controller) -> &[Variable]) -> String {
        let line = |controller| {
            let declared: Vec<_> =
                of(controller).iter().map(|v| format!("{}: {}", v.name, v.type_name)).collect();
            format!("  {}", declared.join("; "))
        };
        self.controllers.iter().map(line).collect::<Vec<_>>().join(";\n")
    }
}

fn declare(list: &mut Vec<Variable>, name: String, type_name: &str) -> String {
    list.push(Variable { name: name.clone(), type_name: type_name.into() });
    name
}

impl Controller {
    pub fn new(name: String, heading: String) -> Self {
        Self { name, heading, ..Self::default() }
    }

    /// The controller of one of so many sections.
    pub fn of_section(section: usize, sections: usize) -> Self {
        let digits = (sections - 1).to_string().len().max(3);
        Self::new(format!("c{section:0digits$}"), format!("Section {section}"))
    }

    pub fn input(&mut self, name: String, type_name: &str) -> String {
        declare(&mut self.inputs, name, type_name)
    }

    pub fn output(&mut self, name: String, type_name: &str) -> String {
        declare(&mut self.outputs, name, type_name)
    }

    pub fn local(&mut self, name: String, type_name: &str) -> String {
        declare(&mut self.locals, name, type_name)
    }

    /// Makes an output of a local variable, unless that has been done.
    pub fn expose(&mut self, name: &str) {
        self.outputs.extend(self.locals.extract_if(.., |it| it.name == name));
    }

    /// Replaces a text in all of its equations.
    pub fn edit(&mut self, from: &str, to: &str) {
        self.blocks.iter_mut().for_each(|block| block.call = block.call.replace(from, to));
    }

    pub fn block<'a>(&mut self, defines: impl IntoIterator<Item = &'a String>, call: String) {
        self.blocks.push(Block { defines: defines.into_iter().cloned().collect(), call });
    }
}

impl fmt::Display for Model {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}\n\n{EQUIPMENT}\n{}", self.title, self.nodes)?;
        writeln!(f, "node Railway(\n{}", self.declarations(|it| &it.inputs))?;
        writeln!(f, ") returns (\n{}\n);", self.declarations(|it| &it.outputs))?;
        writeln!(f, "var\n{};\nlet\n  --%MAIN;", self.declarations(|it| &it.locals))?;
        for controller in &self.controllers {
            writeln!(f, "\n  -- {}", controller.heading)?;
            for block in &controller.blocks {
                writeln!(f, "  {} = {};", block.defines.join(", "), block.call)?;
            }
        }
        writeln!(f, "tel")
    }
}
