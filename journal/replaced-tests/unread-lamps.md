# A lamp program that reads nothing

`a_green_is_not_left_to_a_program_of_the_same_lamps_that_does_not_read_its_pipe` gave the lead to an instance whose lamp program read nothing, and demanded the old driver's safe value.
Such a program [now counts as absent](../bugs/p-lamp-program-that-takes-nothing.md), so the old driver kept its lamp, and the test waited in vain. The program now takes two bytes a second, and so reads no line in time. The demand is unchanged.
