//! A signal graph and a placement to one program per controller.
