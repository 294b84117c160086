# Asks --started-before about odd times and clusters. Its argument is the program of 0.4.0.
from lib import *
import lib,glob
def up(c,t,*a): r=c.run('upgrade','--started-before',t,*a); print('  ',t,a,r[0],r[1].replace('\n',' | ')[:420])
c=Cluster(15,5,3,base=25000); time.sleep(3); t=iso(time.time()); print(re.findall('The catalog.*',c.run('status')[1]))
for x in [t,iso(time.time()+3600),iso(time.time()-3600),t[:-1],'now','0001-01-01T00:00:00Z','']: up(c,x)
up(c,t,'--back')
print('a member of the catalog is dead'); c.kill(0); time.sleep(2); up(c,t); c.start(0); time.sleep(.3); up(c,t); c.ready(); up(c,t)
print('all silent'); [c.kill(i) for i in range(15)]; up(c,t); c.close()
print('one replica'); c=Cluster(2,2,1,base=25000); time.sleep(1); up(c,iso(time.time())); c.close()
print('two replicas'); c=Cluster(2,2,2,base=25000); time.sleep(1); up(c,iso(time.time())); c.close()
old=__import__('sys').argv[1]
print('0.4.0'); new=lib.BIN; lib.BIN=old; c=Cluster(3,2,3,base=25000); lib.BIN=new; time.sleep(1); t=iso(time.time()); up(c,t)
c.kill(0); c.start(0); c.ready(); up(c,t); c.kill(1); c.serve=[new,'serve']; c.start(1); c.ready(); up(c,t)
