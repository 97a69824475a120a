# Where the time goes

**The question.** What do sixty paired lines wait for, phase by phase, and what gives way first under more load, more lines and fewer cores?
The development machine cannot say, since it runs at a load of 100. One quiet machine of 32 cores can.
